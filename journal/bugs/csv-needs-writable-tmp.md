# CSV needed a writable /tmp

Status: fixed

**Found by** a review of 0.3, in a container whose `/tmp` is read-only.

**How it showed.** `query --format csv` failed with a bare error, though `TMPDIR` named a folder that it could write.

**Cause.** The columns are known only after the last page, so rows waited in a temporary file. Java does not read `TMPDIR`.

**Fix.** The first 32 MiB of rows wait in memory. More go to `TMPDIR`, which the launcher passes on, or else to the current folder. If neither takes a file, the error names the variable.

**Test.** `RowBufferTest`. Its last case replaces `QueryFormatsTest.aFolderThatCannotHoldTheRowsIsNamedWithTheWayOut`, whose method is gone.
