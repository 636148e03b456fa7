# An edit of one row reopens a road on another

**Found by** a tester's script, `unchanged-undated-row-reopens-resolved-road`.

**How it showed.** A sheet with no times said that R12 was open, and its desk later resolved R12 as closed. The desk changed R30 and imported the sheet. R12 was open again, and got a go.

**Cause.** Every row took the time of the new saving, so the check for rows that are older than the unit's own reports found none.

**Fix.** `UnchangedRows` finds since when the file has had a row. If the unit has reported otherwise since then, the import asks for `--older`. It cannot choose, because the road may truly be open again.
A file in which no cell changed is still a new report, since there was no other reason to save it. The first fix had three faults: [remarks](remark-edit-reopens-resolved-road.md), [skipped rows](skipped-row-reopens-road-at-next-edit.md) and [encrypted ones](protected-sheet-skips-changed-closure.md).

**Test.** `ImportedReportsTest.anEditOfAnotherRowReopensNoRoadUnasked`. **Cost.** One more pass over the outbox, and a sort of the earlier rows.
