# CSV needed a writable /tmp

Status: fixed

**Found by** a review of 0.3, in a container whose `/tmp` is read-only.

**How it showed.** `query --format csv` failed with a bare error, though `TMPDIR` named a folder that it could write.

**Cause.** The columns are known only after the last page, so rows wait in a temporary file. Java does not read `TMPDIR`.

**Fix.** The launcher passes `TMPDIR` on. If the file still cannot be made, the error names the folder and the variable.

**Test.** `QueryFormatsTest.aFolderThatCannotHoldTheRowsIsNamedWithTheWayOut`.
