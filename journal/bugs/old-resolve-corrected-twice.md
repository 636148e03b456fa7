# A sum that 0.2 resolved is corrected a second time, with no doubt

Status: fixed

**Found by** an independent test of the upgrade, at d230d364.

**How it showed.** Under 0.2 a count of 600 made up for a sheet that said 50 for 500. After the upgrade the sheet was replaced. The sum was
1,050, `complete`, and a take of 1,000 was a go. With the sheet's unit revoked instead, it was 550.

**Cause.** A correction of 0.2 does not say what it saw, and was held only to the records that it supersedes.

**Fix.** It is taken to have seen whatever it may have. It is in doubt once the sum has an excluded record, or an undo of an import,
[unless that import is surely later](old-resolve-at-new-hub-corrected-twice.md). One `resolve` ends the doubt, and the new correction is then
checked exactly.

| Option | Why not |
|---|---|
| Doubt every correction of 0.2 | The shortest rule, but the upgrade would stop dispatch from each sum that was ever resolved |
| Go by the times of the rows | A row has the date that its sheet gives, which says nothing of when it was imported |

**Cost.** A right sum is in doubt once if another unit's undo, or the revocation, came before the `resolve`.

A record that came late or was lost is [another bug, which is open](late-record-beside-old-resolve.md).

**Test.** `DoubtRulesTest.aCorrectionOfTheReleaseBeforeIsInDoubtOnceRowsThatItMayHaveSeenAreUndoneOrExcluded`, seen to fail without the fix.
The later import in `aThirdImportOfACorrectedSheetIsInDoubt` now has a sample, as a real one does. Without it, its logs are those of this bug.
