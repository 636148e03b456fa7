# Correcting one row of a `set` sheet puts the keys that its unit had resolved in doubt

Status: fixed

Kind: wrong (a no-go where nothing is amiss). **Found by** an independent test of the latest fixes, at 0931364d. It came with the
doubt for [revived reports](undo-revives-report-that-another-unit-withdrew.md), and was never released.

**How it showed.** u0 imported a dated sheet with R1 open, and resolved a contest on R1 to open. It then corrected another row with
`--replaces`. R1 had `hidden_report`.

**Cause.** The new row had the time and content of one that the resolve had superseded. The rule took that for an undo's
restatement. We had thought of a resolve by another unit, which leaves a second candidate, and not of one by the same unit.

**Fix.** The rule now fits only what an undo writes. A restatement has no request id, while every row has one. And no later report
stands between it and its original, or the undo would have said that one.

**Test.** `DoubtRulesTest.butNotARowThatIsImportedAgainNorAReportThatItsUnitHasConfirmed`, seen to fail without the fix. The script
exits with 0.
