# A `data` link to nowhere gives an error that is only a path

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** The volume was not mounted.

**Cause.** The JDK's exception has no other text.

**Fix.** `FolderDisk` says what is wrong.

**Test.** `OperatorTrustTest.aNewVolumeIsEmptyAndOneThatIsNotMountedIsNamed`. The script
`dangling-data-link-bare-error` now exits with 0.
