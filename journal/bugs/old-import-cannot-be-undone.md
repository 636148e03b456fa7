# A sheet that 0.1 took cannot be undone

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** 0.2 refused its rows before it looked for the import.

**Cause.** The import was found by making its records again.

**Fix.** An import of an earlier release is also found by its path, kind and op, if the file is unchanged. `--undo
--replaces IMPORT` names any import, and does not read the file.

**Test.** `ImportHistoryTest.anImportOfAnEarlierReleaseIsUndoneThoughItsFileIsNowRefused`. The script
`old-import-cannot-be-undone` now exits with 0.
