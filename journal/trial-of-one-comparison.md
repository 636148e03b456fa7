# A trial of the one comparison

About 25 short stories tried [the comparison](one-comparison.md) and [the reading of cells](cells-as-they-are-shown.md), through the command line on three real hubs. LibreOffice saved the workbooks. It took minutes, and not the hour of a clerk's work that was wanted. No hub failed in it, and no kind was protected.

| Found | Status |
|---|---|
| [Another tab passes as an edit](bugs/other-tab-passes-as-an-edit.md): a go on a closed road | Fixed |
| [An older file passes as a correction](bugs/older-file-passes-as-a-correction.md): a go on a closed road, and on 1,000 for 100 | Fixed, unless copying has renewed its date |
| [Zeros that a format adds are dropped](bugs/zeros-in-a-format-are-dropped.md) | Fixed |
| [A stale copy in another zone reopens a road](bugs/stale-copy-in-another-zone-reopens-road.md) | Open |
| [A chance number is asked about at every import](bugs/chance-number-is-asked-about-at-every-import.md) | Open |

The first two share a cause. The comparison knows a stale value only if some version had it, and the random tests open no copy that was never imported at all.

**What held.** Cells that were struck through, doubly, with crosses or by a rule, were refused by their addresses, as was a failed formula. A total inside `ROUND` was refused. Rival lists of roads stayed in doubt. Nothing was asked or doubted for daily dated lists, one truck in two months' sheets, two donors' sheets with one equal load, or keys such as `A+` and `A-`, or `1.5` and `15`.

**Clean work that pays, by design.** Amounts that are grouped in lakhs are refused for their format, and so is a whole row with a percentage. One file at two units with no hub is in doubt on every key if one copy has a column of ticks.

**Leads.** A number format that a conditional rule applies is not read, and nor are rules in a tab's `extLst`. `=NOW()` as a row's time would make it fresh at each saving. A row passes if only an unused cell, such as its waybill, is struck through.

## The changed tests

Their diffs were read. All final sums and states are as before, but for these.

- `SiteUnit.agree` has replaced `load` in about 50 places, as the new rules demand. Most do not say what is listed, so a needless question there would pass.
- `theNewerOfARowAndAReportWins…` no longer demands silence once a road has been reported by itself. `aNewSheetIsHeard…` demands a contested key, and not its winner.
- `oneFileAtTwoUnitsCountsOnce` now has a blank extra column. Its old story is the column of ticks above, so this is a real loss.
- `anImportKeepsNoPlainHashOfARow` forbade any list of numbers, and now checks one field. A new field with hashes of hidden cells would pass it.
- `thatDoubtStopsATruck…` no longer plays level 0.5, where hubs refuse to confirm.
- Each seed of the checker's random test runs two of the three older versions of queries, where it ran all.

`WorkbooksTest` is stricter. Each case that it lost is now a refusal, except for a note beside the table, which is read as in a CSV file. The two transcripts only gained times, and `LaterVersionTwinTest` asks all that it did.
