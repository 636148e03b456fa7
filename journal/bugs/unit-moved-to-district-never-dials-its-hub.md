# A unit that was moved to a district never dialled its hub

Status: fixed

**Found by** the script `unit-moved-to-district-never-dials-its-hub`.

**How it showed.** After `roster set u7 --region north`, the unit's homes stayed public. In a cut its closure was only queued, and an override at the district's hub passed it.

**Cause.** Homes went by the region only at enrolment.

**Fix.** A new region brings new homes, unless `--homes` is given. Nothing can show where a unit with no region is, so each signed change names any `lan:` hub that is no unit's home, while there is still a link.

**Test.** `InstallTest.aUnitThatMovesOrIsReplacedHasTheHubOfItsDistrictAsItsFirstHome`.
