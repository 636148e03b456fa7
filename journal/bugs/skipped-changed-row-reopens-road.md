# A row that changed and was skipped reopened a road at the next edit

Status: fixed, before any release

**Found by** a tester's scripts, `skipped-changed-row-reopens-road` and its mirror image, `skipped-row-hides-next-closure`.

**How it showed.** `--older skip` left out a row that had changed. At the next version the row was compared with the one before the change.
So a stale "open" passed for news, and a true change back to "closed" was skipped as unchanged. Both gave a go on a closed road.

**Cause.** A skipped row was written nowhere, and `UnchangedRows` took any older version's row for the last one's.
[The fix before](skipped-row-reopens-road-at-next-edit.md) had mended only the story of its script, and had no random test.

**Fix.** A version's description lists the reports that it left out, each with a hash and the time since when the file has had it.
Only the last version's rows and that list make a row certainly unchanged. A row that matches only an older version is neither skipped nor taken for news.

| Option | Why not |
|---|---|
| Refuse whenever the last version lacks the key | A stale row that is skipped at each edit is plain use |
| Work out from the times of reports why a row was skipped | Those reports may since be withdrawn, or be another unit's |
| Keep the list in a note at the unit | A restore or a second unit would not have it |

**Tests.** `ImportedReportsTest.theNewerOfARowAndAReportWinsWhateverWasSkipped` plays 60 random stories, and failed before the fix. The two cases after it have the rows that cannot be told.

**Cost.** A sheet record grows by about 90 bytes for each skipped row, up to 500. Past that, the next version is refused until the unlisted stale rows are mended.
A protected kind lists [no hashes of values](protected-sheet-cannot-skip-twice.md), and late encryption takes the list out. Release 0.4.0 passes over the new field.
