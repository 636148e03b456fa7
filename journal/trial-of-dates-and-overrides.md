# A trial of the importer's dates and of overrides

The fixes for [a file's times and date](one-comparison.md#whether-a-file-follows-the-last-version), [a cut-off hub's waybills](bugs/override-cannot-see-rival-waybill.md) and [the console's long lists](bugs/console-freezes-on-long-map.md) were tried on three real hubs, on a very busy machine. Each find in the table passed with its trigger left out.

| Find | Now |
|---|---|
| A stale copy reopens a road, [in a zone that differs only in summer, or with a pattern that starts with the hour](bugs/stale-copy-in-another-zone-reopens-road.md) | Fixed |
| So does one in any other zone, at the first import after 0.5.0's | Open, on the same page |
| [A draft passes after an import that changed nothing](bugs/draft-passes-after-an-import-that-changed-nothing.md) | Open |
| [An override takes 500 of 50 if its own waybill reaches the hub between two reads](bugs/waybill-reaches-hub-in-mid-override.md) | Fixed |
| [One waybill makes an override fetch the whole history](bugs/override-fetches-whole-history-for-one-waybill.md) | Fixed for up to 16 |
| [A long ledger is its own rival](bugs/long-ledger-looks-like-its-own-rival.md) | Fixed |
| [The console loses its place near row 300](bugs/console-loses-its-place-near-row-300.md) | Fixed |

**What held.** An override at a cut-off hub was right on a waybill that another unit had with more, whichever unit had the lower id, before and after the hub took it, and for a ledger that returned to an earlier version. A workbook that 0.5.0 had imported grew and was corrected unasked. In 2,000 rows of uneven height the console kept its place far down, at the end, inside a log and out of view, on a desktop and a phone, with at most 43 layouts for a refresh.

**A list that says too little.** A chance number was not asked about as its ledger grew, and a second row with it was. But it is remembered by its column and load, and not by its row. When its row was mended as another got the number, the file was refused for the mending alone, with no word that both loads would count. That was seen once.

**A needless question.** A corrected workbook is asked about if it was saved before the file date of the version that 0.5.0 imported.

## Leads that were not followed

- The audit's change was only read. Rival versions were not tried on real hubs.
- A last version with no zone or order of its own, such as a workbook's dates, lets any reading of a stale CSV copy pass.
- A hub that has yet to take the unit's own delivery stops a take that would go ahead with no hub.
