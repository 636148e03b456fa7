# An older file passed as a correction

Status: open, for a copy whose date was renewed

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs, with workbooks that LibreOffice saved.

**How it showed.** The morning's workbook had R1 open, and the noon's had it closed, both with that day's date as `--time`. The morning's had never been imported. It was imported after the noon's, under the same `--sheet` and with `--hub`. Nothing was listed, and `road:R1:=open` was a go. A row of 08:00 also replaced a closure that had only that day's date. In a ledger with `--name-by`, a draft with WB-11 at 1,000 replaced the mended 100, and a take of 1,000 was a go. With no `--time`, the same two lists of roads were asked about.

**Cause.** Only a `set` sheet with no times compared the dates of the two files. And `RowHistory.isAfter` takes a bare date for its midnight.

**Fix.** Under every op, a changed row of a file that was saved before the last version's is listed, unless its time proves that it is the later. A bare date may mean any time until its file was saved.

**What it cost.** A correction from a computer whose clock is behind may be asked about.

**Still open.** The comparison is of the files' own dates, which a download or a plain copy renews. Such a draft passes as a correction. A CSV file then has the same bytes as one, but a workbook also says inside when it was saved, and the sheet record does not keep that.

**Test.** `VersionCheckTest.aChangedRowOfAFileThatWasSavedBeforeTheLast`, and `WorkbooksTest.norIsAFreshCopyOfAnOlderWorkbook`, which is expected to fail.
