# A killed import cannot be undone until it is run again

Status: fixed

Found as a lead by the independent test of imports at f41f734.

**How it showed.** Read in the code.

**Cause.** An import whose command had not noted its end was not known to stand.

**Fix.** [The log decides](../imports-and-the-log.md) whether its rows are there.

**Test.** `PartOfTheLogTest.anImportThatWasKilledAfterItsAppendIsUndoneWithoutBeingRunAgain`. It was written after the fix, and
not run without it.
