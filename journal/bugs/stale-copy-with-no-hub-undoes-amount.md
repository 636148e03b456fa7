# With no hub, a stale copy undid a correction

Status: fixed

**Found by** the script `stale-copy-with-no-hub-undoes-amount`, in the review of 0.5.0.

**How it showed.** 100 was corrected to 60, and an old copy made it 100 again.

**Cause.** The unit had only its own version, so 100 passed for a further correction.

**Fix.** A new or changed row is listed while the unit lacks some of the sheet's history, unless the sheet has only ever grown, or the row is dated after the last import. See [the one comparison](../one-comparison.md).

**What it cost.** After a correction, a unit that shares a sheet needs `--hub` or `--accept` for rows that are undated or dated back.

**Test.** `MendedNamedRowsTest.aStaleCopyThatHasGrownIsImportedWithNoHub`.
