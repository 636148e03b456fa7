# A sheet's name is said to look like itself

Status: fixed

**Found by** [the check of the new flow control](../checking-the-new-flow-control.md), once.

**How it shows.** Two units import the first version of the sheet `north` with `--hub`, at the same moment. One is told that the name looks like that of the sheet `north`, and is advised to give `--separate`. Nothing is written.

**Cause.** `ImportPlanner.firstVersionOf` asks the hub again, finds the version that came after the known imports were read, and takes an equal name for a similar one.

**Fix.** An equal name is told to run the command again, which compares the file with that version.

**Test.** `NamedSheetsTest.aFirstVersionThatAnotherOvertakesIsToBeRunAgain`.
