# A replacement that 0.2 wrote ends the doubt on a doubled sheet

Status: fixed

**Found by** reading 0.2's `Withdrawal` while mending the rules for corrections.

**How it showed.** On records in 0.2's form. Two units had one sheet, and one replaced it. The sums stayed doubled,
with no doubt. A plain undo could also raise a false doubt.

**Cause.** [The fix for this release's records](correction-ends-double-import-doubt.md) believed that 0.2 names the
successor in the undo's blob. It writes no blob, so its undos were taken for those of 0.1, whose rows come before
the undo and not after.

**Fix.** An undo of 0.1 supersedes nothing, which tells the two apart. The name of 0.2's replacement ends in a hash
of the name that it replaces, and that now links them.

**Test.** `DoubtRulesTest.soDoesOneThatTheReleaseBeforeWrote`, which fails without the fix.
