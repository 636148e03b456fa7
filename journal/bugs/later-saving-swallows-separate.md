# `--separate` writes nothing for a saving that a plain run has passed over

Status: fixed

**Found by** the independent test of the late fixes to imports. It came from [noting such a saving](second-round-still-reopens-road.md), and was never released.

**How it showed.** A `set` sheet was saved again, and `import` said that it was already imported. A rerun with `--separate` exited with 0 and wrote nothing, so a road that had closed again read open.

**Cause.** The plain run noted the file's new time on the old import, and the file then no longer looked later.

**Fix.** The note keeps the time of the saving that was written beside that of the one passed over, and under `--separate` only the first counts.

**Test.** `SameRowsTest.aSavingThatWasPassedOverIsStillWrittenOnceUnderSeparate`, which failed without the fix. The script that showed it now exits with 0.
