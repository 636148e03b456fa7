# The second checker lost its table of folds

Status: fixed

**Found by** a tester, with the script `second-checker-has-no-fold-table`.

**How it showed.** `--records` ended with a TypeError, and so did most tests of the checker.

**Cause.** A commit stored the link `checker/merge/folds.txt` as a plain file.

**Fix.** It is a link again.

**Test.** `checker/test/transcripts.test.mjs`.

**Cost.** None.
