# A unit with a new key was refused its daily files

Status: fixed, before any release

**Found by** a tester's script, `successor-refuses-first-sheet`.

**How it showed.** With no `--hub`, a successor could import no `set` file that changed a value of its own earlier import.

**Cause.** [The guard for successors](successor-reopens-resolved-road.md) took any new file for one that the old key may have imported, and any differing record for a later report.

**Fix.** It no longer guards the rows of the successor's own imports, and its refusal speaks of the earlier key.

**Test.** `ImportedReportsTest.aSuccessorsNewFileReplacesItsOwnImportUnasked`.

**Cost.** An unchanged row of the old key's file can replace a row that the successor imported from another file.
