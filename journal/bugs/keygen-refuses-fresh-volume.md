# `keygen` refuses a new volume

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** It held `lost+found`.

**Cause.** Any entry made a folder not empty.

**Fix.** That one does not.

**Test.** `OperatorTrustTest.aNewVolumeIsEmptyAndOneThatIsNotMountedIsNamed`. The script
`keygen-refuses-fresh-volume` now exits with 0.
