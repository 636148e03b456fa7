# A replaced laptop lost its district's hub

Status: fixed

**Found by** the script `replaced-laptop-loses-its-district-hub`.

**How it showed.** By the guide's steps for a stolen device, the new unit had the old grant, but no region and only public homes.

**Cause.** Only the grant was inherited.

**Fix.** So are the region and the homes.

**Test.** `InstallTest.aUnitThatMovesOrIsReplacedHasTheHubOfItsDistrictAsItsFirstHome`.
