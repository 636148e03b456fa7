# The edited file of an import that was cut off adds a counted row again

Status: fixed

**Found by** an independent test of imports, once, as a lead.

**How it showed.** A file with no name added 100 of water, and a count found them. The unit was revoked with a cut-off before the import, and nothing was carried. Its successor imported the file with one more row, and `--hub`. Water was 200, with no doubt.

**Cause.** An edited file gets new made names and a new time. The importer backdates rows that may be those of an undone import, but passed over excluded records when it read the old log.

**Fix.** `UndoneRows` treats an earlier holder's import that was cut off, and not carried, like one that was taken back. The count then puts the key in doubt, as it does under `--sheet`.

**Test.** `ImportMishapsTest.aCountedRowThatACutOffHasTakenIsInDoubtInTheEditedFile`. `soIsItWithNoHub` is expected to fail.

**Cost.** A successor reads the old logs once more for a new file of adds with no times. With no `--hub` it knows none of the old unit's imports, as the manual says, and the row counts with no doubt.

## Since 0.5

A successor refuses a new file of adds with no times until it has imported that kind with `--hub`, or is told `--separate`. That import takes over the rows that were cut off as [absent rows](../accepting-changes.md#absent-rows), so later ones need no hub.
The test is `ImportMishapsTest.withNoHubTheSuccessorAsksUntilItHasSeenOne`.
