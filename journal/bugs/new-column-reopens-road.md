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
| List it only if the later report is neither its old value nor its new one | Built first. It is the conflict of a three-way merge, and needs no notion of what a cell means. But it refused a ward's list that went from `missing` to `found`, which the manual has always taken, and five tests had to change. Chosen in the end |
| The same, but a `--value` cell that differs by more than capitals and spaces is a new report | Built second. Whoever types another word in that one cell reports it. But `opne` to `open` still reopened the road |
| Write the changed row with its old time, so that the merge raises `hidden_report` | Reasoned. Nothing is refused, but every true change after a patrol's report would be in doubt |
| Take the old word for a slip if no other row or report has it | Reasoned. In a short list most true states are in one row only |
| As built second, but one value inside the other, or a slip of two letters, is no new report | Built third, and removed after 69fe53b3. `passable` to `open` still reopened the road |

**Fix.** `ReportRows` marks an edited row with the time and the fingerprint of the row before it, and `OlderRows` treats it as it does a row that may not have changed.
`--older skip` never drops such a row, since it may be a true closure, unless the file is older than the report.

**What it costs.** A true change from `open` to `flooded`, after a report of `closed`, needs `--accept`. So does the correction of a row that was withdrawn or left out.
With no `--hub`, another unit's report is still not seen, and leaves the key contested.

**Why no rule can spare that question.** Take a sheet with `R12,x`, then a report `closed` at the same unit, then the sheet with `R12,open`. In one story `x` meant open, the clerk only changed the word, and the road is closed.
In the other `x` meant something else, and the clerk has heard that the road is open again. For any `x`, the two have the same files, times and records. So an importer that gives the second a go unasked gives the first one too.
A rule can only choose the words `x` for which it asks. Twice we chose by their spelling, and twice a road reopened. Now it asks for all words, but only if the key has a later report that is neither the old value nor the new one.
A sheet whose keys nobody else reports on is never asked. With `--time`, a later time makes the row a new report.

A row that `--older skip` left out is remembered by a hash again, since nothing needs its spelling.

**Tests.** `ImportedReportsTest.norDoesANewColumnOfAValue` and those after it. `theNewerOfARowAndAReportWinsWhateverWasSkipped` demands a list in just that case, and none in any other.
