# At a restored unit, a second equal load is saved under `--separate` and never counts

Status: fixed

Kind: Loss. **Found by** an independent test of the fixes to imports, on real processes, at ce0f335c.

**How it showed.** One truck's sheet is imported, and the unit is restored from before that. A second truck's has the same rows. The sum is 100 for 200.

**Cause.** The unit knew of no import of these rows, so it gave them the first truck's ids, and hubs took them for retries.

**Fix.** Every import under `--separate` has its file's name and time in its id. So another file counts, and the same file again does not.

**Cost.** A retry then [counted twice](separate-then-restore-doubles.md), so a unit that knows it was restored now reads its log first. At one that does not know, the log forks,
and a retry that counts twice is in doubt. After a carry, such an import is held to the stricter doubts of a replacement.

**Test.** `SameRowsTest.afterAnUnnoticedRestoreAnEqualLoadHasIdsOfItsOwnAndARetryHasItsOldOnes`.
