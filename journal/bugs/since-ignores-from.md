# `--from` did nothing with `--since`

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** Records below the position were listed.

**Cause.** The filter of changes has no position.

**Fix.** The command leaves them out as it prints.

**Test.** `FollowerTruthTest.changesOfAUnitStartAtThePositionThatWasAskedFor`. The test fails without the
fix. The script exits with 0.

**Cost.** None.
