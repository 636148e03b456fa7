# A unit with a new key was refused its daily files

Status: fixed, before any release

**Found by** a tester's script, `successor-refuses-first-sheet`.

**How it showed.** With no `--hub`, a successor could import no `set` file that changed a value of its own earlier import.

**Cause.** [The guard for successors](successor-reopens-resolved-road.md) took any new file for one that the old key may have imported, and any differing record for a later report.

**Fix.** It no longer guards the rows of the successor's own imports, and its refusal speaks of the earlier key.

**Test.** `ImportedReportsTest.aSuccessorsNewFileReplacesItsOwnImportUnasked`.

**Cost.** An unchanged row of the old key's file can replace a row that the successor imported from another file.

## Since 0.5

That cost reopened a closed road, as the later script of this name shows. The exception is gone. Until a successor has read its earlier key's log at a hub, each file of reports with no times is listed with that cause.
The tests are `ImportedReportsTest.aSuccessorAsksOnceBeforeARowReplacesAReport` and `aSuccessorThatHasSeenAHubReplacesItsOwnImportUnasked`.
