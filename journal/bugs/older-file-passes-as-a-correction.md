# An older file passed as a correction

Status: fixed for a workbook, but for [one case](draft-passes-after-an-import-that-changed-nothing.md). Open for a CSV file whose date was renewed, where no fix is possible

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs, with workbooks that LibreOffice saved.

**How it showed.** The morning's workbook had R1 open, and the noon's had it closed, both with that day's date as `--time`. The morning's had never been imported. It was imported after the noon's, under the same `--sheet` and with `--hub`. Nothing was listed, and `road:R1:=open` was a go. A row of 08:00 also replaced a closure that had only that day's date. In a ledger with `--name-by`, a draft with WB-11 at 1,000 replaced the mended 100, and a take of 1,000 was a go. With no `--time`, the same two lists of roads were asked about.

**Cause.** Only a `set` sheet with no times compared the dates of the two files. And `RowHistory.isAfter` takes a bare date for its midnight. The first fix compared the files' own dates, which a download or a plain copy renews.

**Fix.** Under every op, a changed row of a file that was saved before the last version's is listed, unless its time proves that it is the later. A bare date may mean any time until its file was saved. A workbook also says inside when it was saved, which a copy keeps. The sheet record now has that date too, and either can show that a file is the older.

**What it cost.** A correction from a computer whose clock is behind may be asked about.

**No fix is possible for a CSV file whose date was renewed.** Take two days, on both of which the unit imports `WB-11,water,100` at noon.

| | At 08:00 | At 13:00 | The shelf has |
|---|---|---|---|
| A draft | The clerk saves `WB-11,water,1000`, and mends it before noon | She downloads that draft over the ledger, and imports it | 100 |
| A correction | | She finds that the load was 1,000, types that in, and imports it | 1,000 |

The draft was never imported, so every outbox and hub has the same records on both days. The file has the same bytes, path and date, and the command is the same. So the importer does the same on both. If it asks about the draft, it asks about every correction in a CSV file. This holds too for a workbook that states no date, and for a draft that is opened and saved again. A draft is still listed if it lacks a row, has an earlier time in one, or has a value that an imported version has had. An older file that only has more rows passes, since a ledger that only grows is never asked about.

**Test.** `VersionCheckTest.aChangedRowOfAFileThatWasSavedBeforeTheLast`, `WorkbooksTest.norIsAFreshCopyOfAnOlderWorkbook`, and the habit `DRAFTS` of `RoadsModelTest`. `VersionCheckTest.orOfACsvDraftWhoseDateWasRenewed` is expected to fail.
