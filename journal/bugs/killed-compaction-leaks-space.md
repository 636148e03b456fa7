# A kill during compaction leaks a segment's space

Status: fixed

**Found by** the independent test of the operator's tools, as a lead from the code.

**How it showed.** A hub was killed at its `ftruncate`. It recovered, and 72 MB of records took 144 MB from then on.

**Cause.** Compaction renames its copy into place, and then cuts the old file. After a kill between the two, no address leads to the old file's end, so no replay sees it.

**Fix.** Every start cuts a segment that overlaps the next, once the folder is synced, and deletes a copy that was left half made. Cutting first would lose records in a crash.

**Test.** `CompactionTest.aFileThatWasNotCutBeforeThePowerWentIsCutByTheNextStart`, which failed without the fix.
A first try passed without it: its damage was in a file's first batch, so the rename replaced the whole file.
