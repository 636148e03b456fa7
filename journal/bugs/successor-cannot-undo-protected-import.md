# A unit with a new key could not undo a protected import by its file

Status: fixed

**Found by.** Two testers, while they moved a unit to a new key.

**How it showed.** `import --undo --hub` said that no import of those rows stood, though one did.

**Cause.** A file is known by a hash of its cells. For a protected kind that hash depends on the unit's key.

**Fix.** An import under an earlier key is known by its file's path and time of saving, and by all of its rows that is not hidden.
If the file has been saved since, its hidden cells may be others, so the refusal names the import and asks for `--replaces`.

**Tests.** `ProtectedImportsTest.aSuccessorTakesAnImportBackByItsFile` and the one after it.

**Cost.** None.
