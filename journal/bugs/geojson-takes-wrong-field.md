# A length named `long` was drawn as a longitude

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** A bridge at 85.3 degrees east was drawn at 40.

**Cause.** The first field in sorted order that had any of the names was taken.

**Fix.** Names are matched in pairs, with `long` last, and there is a warning if another pair gives another
place. A pair that holds no numbers does not give way to the next.

**Test.** `QueryFormatsTest.aPlaceIsFromAPairOfFieldsOrAWholeGeometry`. The test fails without the fix.
The script exits with 0.

**Cost.** None.
