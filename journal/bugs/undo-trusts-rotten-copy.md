# A flipped bit in the copy changes what an undo subtracts

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** 15,731 was imported, and 55,731 taken back.

**Cause.** The copy has no checksum.

**Fix.** An undo no longer reads the copy. Where a copy is appended again, it is first compared with the file. See
[the log as the truth about imports](../imports-and-the-log.md).

**Test.** `ImportHistoryTest.anOppositeIsAsOldAsItsRowAndIsNotMadeFromARottenCopy`. The script
`undo-trusts-rotten-copy` then exited with 0. Since 0.4 no such copy is kept, and both were [replaced](../changed-tests-imports.md).
