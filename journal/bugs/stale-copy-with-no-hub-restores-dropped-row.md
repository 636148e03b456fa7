# With no hub, a stale copy restored a dropped row

Status: fixed

**Found by** the script `stale-copy-with-no-hub-restores-dropped-row`, in the review of 0.5.0.

**How it showed.** A unit dropped WB-12 from another unit's ledger. An old copy brought it back unasked.

**Cause.** The only version with that row was the other unit's, and what could not be seen was taken for absent.

**Fix.** A new or changed row is listed while the unit lacks some of the sheet's history, unless the sheet has only ever grown, or the row is dated after the last import. See [the one comparison](../one-comparison.md).

**What it cost.** After a correction, a unit that shares a sheet needs `--hub` or `--accept` for rows that are undated or dated back.

**Test.** `VersionCheckTest.aHistoryThatIsNotAtHand`, and `ClerksModelTest` with the habit `ROUGH_APART`.
