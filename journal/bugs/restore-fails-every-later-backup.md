# After all hubs were lost, one photo failed every later backup

**Found by** a tester's script, `restore-fails-every-later-backup`.

**How it showed.** A photo was saved after the last export. Its unit gave the record back, but had deleted the file. Every later `export` and `verify` exited with 3. Release 0.4.0 does the same.

**Cause.** Only a revoked unit's file could be given up.

**Fix.** So can one whose record is dated before the last forced change, on the same evidence that no hub has it. Later exports still ask for it.
Giving up any absent file after a forced change was rejected, since no export would ever again say that a photo is on its way.

**Test.** `ExportFaultsTest.soIsOneFromBeforeADeclaredLossButNoLaterOne`.

**Cost.** A photo of such a date that is still at its unit is named as given up until it arrives.
