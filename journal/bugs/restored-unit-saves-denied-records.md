# A restored unit called a denied record saved

**Found by.** A tester, with the script `privacy/restored-unit-saves-denied-records`.

**How it showed.** A closure past the quota was called saved, and the road still gave a go.

**Cause.** The unit's count of its quota left out the records that the restore had skipped.

**Fix.** The unit asks its hub for that figure, and for a ruling on what it has saved, as [an earlier
fix](nobody-is-told-of-denied-records.md) has it do. If no hub answered, the command still exited with 0. It now exits with 3.

**Test.** `GrantCommandsTest.aRestoredUnitLearnsWhatItHasUsedBeforeItWrites` for the figure, and
`DeniedBacklogTest.aStoredRulingIsNoEvidenceSinceItsRosterMayBeOlder` for the missing ruling.

**Cost.** A limited unit waits for the ruling as long as for its receipts.
