# Replacing a killed correction leaves the first version standing

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** The sum was 1,150, not 650.

**Cause.** The killed correction was finished without its withdrawal.

**Fix.** An entry whose append never reached the log is dropped from the book, so the next correction names the
first import. See [the log as the truth about imports](../imports-and-the-log.md).

**Test.** `ImportHistoryTest.aCorrectionThatNeverReachedTheLogIsForgotten`. The script
`killed-correction-counts-both` now exits with 0.
