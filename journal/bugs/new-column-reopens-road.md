# A new column in an undated sheet reopens a closed road

Status: fixed

**Found by** a trial of ordinary depot work, by the manual alone.

**How it showed.** A `set` sheet with no `--time` and no `--value` has E1 open, and the unit then reports it closed. The clerk adds a column for the district, and imports the sheet again. Nothing was listed,
E1 was open with no doubt, and `decide` gave a go. Tidying `Open` to `open` did the same. So did such an edit of a row that had been withdrawn or skipped, and of a dated row whose closure had the same date.

**Cause.** Any changed row was a new report, as old as its file. But a file's time is that of its last edit, in any row. All that is known of a changed row is that it was typed after the last version.
So no changed row can be known to be newer than a report that came in between, not even `open` to `flooded`.

| Weighed | Outcome |
|---|---|
| Compare by the columns that both versions have, with case folded | Our first plan. It passes `opne` to `open`, `open` to `passable`, a renamed column and an edited remark, each of which reopens the road |
| List every changed row whose key has any later report | Needless where patrols confirm the sheet each day, or have already reported what the clerk now types |
| List it only if the later report is neither its old value nor its new one | Built first. It is the conflict of a three-way merge, and needs no notion of what a cell means. But it refused a ward's list that went from `missing` to `found`, which the manual has always taken, and five tests had to change |
| The same, but a `--value` cell that differs by more than capitals and spaces is a new report | Chosen. Whoever types another word in that one cell reports it. `opne` to `open` thus still reopens the road |

**Fix.** `ReportRows` marks an edited row with the time and the fingerprint of the row before it, and `OlderRows` treats it as it does a row that may not have changed.
`--older skip` never drops such a row, since it may be a true closure, unless the file is older than the report.

**What it costs.** With no `--value`, a true change from `open` to `flooded`, after a report of `closed`, needs `--accept`. So does the correction of a row that was withdrawn.
With no `--hub`, another unit's report is still not seen, and leaves the key contested.

**Tests.** `ImportedReportsTest.norDoesANewColumnOfAValue` and the three after it.
