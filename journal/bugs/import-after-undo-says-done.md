# A file that was undone is "imported" again, and nothing counts

Status: fixed

**Found by** a reading of the code in the independent test of imports at f41f734.

**How it showed.** Read in the code: exit code 0, and the total printed.

**Cause.** A replaced import is never revived by running its file again, and an undo was treated alike.

**Fix.** It is refused, with the `--replaces` that brings the rows back.

**Test.** `ImportHistoryTest.anOppositeIsAsOldAsItsRowAndIsNotMadeFromARottenCopy`.
