# A unit that was moved to a district never dialled its hub

Status: partly fixed

**Found by** the script `unit-moved-to-district-never-dials-its-hub`.

**How it showed.** After `roster set u7 --region north`, the unit's homes stayed public. In a cut its closure was only queued, and an override at the district's hub passed it.

**Cause.** Homes went by the region only at enrolment.

**Fix.** A new region brings new homes, unless `--homes` is given. A unit that has no region at all still never dials a `lan:` hub, and nothing tells the operator of a hub that is nobody's home.

**Test.** `InstallTest.aUnitThatMovesOrIsReplacedHasTheHubOfItsDistrictAsItsFirstHome`.
