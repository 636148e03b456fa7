# GeoJSON had lines of one point and open rings

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** They went into the file with no warning.

**Cause.** Only the depth and range of the coordinates were checked.

**Fix.** A line needs two positions, and a ring four, with equal ends. Others get a null geometry and the
warning.

**Test.** `QueryFormatsTest.aPlaceIsFromAPairOfFieldsOrAWholeGeometry`. The test fails without the fix.
The script exits with 0.

**Cost.** None.
