# `--older keep` after `--older skip` wrote nothing

**Found by** a tester's script, `older-keep-after-skip-writes-nothing`.

**How it showed.** The second run reported every row as saved, and the closure was never written.

**Cause.** The version covered the skipped rows too.

**Fix.** An import that left rows out has a version of its own, and is written again unless they are skipped again.

**Test.** `RepeatedImportsTest.aRowThatWasSkippedIsWrittenByAnImportThatKeepsIt`.

**Cost.** Nothing. Imports before the roster is at release 0.4 are not covered.
