# A new sheet is skipped as already imported

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** A road closed by a sheet and opened by `append` stayed open after a new sheet closed it.

**Cause.** Only a later import could overtake an earlier one.

**Fix.** A `set` sheet with no times that was saved later is a new report if it has another name, or if any later
record of the unit touches its keys. Another name is enough by itself, since another unit may have overruled the
first sheet. Under the same name it is not, or a job that downloads an unchanged sheet every five minutes would grow
the log and overrule people for ever.

**Test.** `ImportHistoryTest.aNewSheetClosesARoadThatAnAppendOpened` and
`aNewSheetIsHeardAfterAnotherUnitOverruledTheLast`. The script
`new-sheet-ignored-after-append` now exits with 0.

**Cost.** A newer copy of such a sheet under another name is appended again.

**A wrong guess.** We first went by the whole path. `FixturesTest`, which copies a folder of 0.1 and runs its import again, failed.
