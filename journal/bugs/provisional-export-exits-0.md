# A backup with no records exits with 0

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** The hub had lost its disk.

**Cause.** The label changed only the text.

**Fix.** The file is written, and the exit code is 3 unless a fresh proof is complete.

**Test.** `OperatorTrustTest.aHubThatCannotShowItselfCurrentGivesNoBackupOrRosterThatPassesForWhole`. The script
`provisional-export-exits-0` now exits with 0.
