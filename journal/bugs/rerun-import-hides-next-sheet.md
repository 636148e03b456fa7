# After an old import is run again past a gap, the next saving of its sheet is skipped

Status: fixed

Kind: Loss. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** A `set` file that was saved later is a new report, also at the same path if the unit has since reported something
else of its keys (`docs/reference/importing.md`).

**How it showed.** The newly saved sheet, which closed a reopened road, exited with 0 and `"changed":false`. The road stayed
`open` with no doubt. It showed in three runs of three, and the control passed.

**Cause.** An import that the outbox no longer shows is appended again as repeats, and `ImportWriter` moves its entry's `to` past
them. `LaterReports.haveOvertaken` looks only from `to` on, so it misses the report between the rows that count and their
repeats. A trimmed outbox should do the same, which was not tried.

**Steps.** Use one hub, and import at `u0` with `--kind road --op set --key key --value value`.

1. Import `roads.csv` (`R1,closed`), saved a day ago. Move `data/` aside, and run `muster flush`.
2. Append a `set` of `R1` to `open`.
3. Import the untouched `roads.csv` again, which rightly leaves `R1` open.
4. Save `roads.csv` again with the same row, and import it. A fresh query gives `open`.

The control leaves out step 3.

**Fix.** Later reports are looked for from the import's first rows on.
`ImportHistoryTest.neitherADryRunNorARerunAfterALostOutboxMakesTheBookForget` shows it.
