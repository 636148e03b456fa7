# An app's id passes for a take

Status: fixed

**Found by** a review of the design, on real processes.

**How it showed.** A fresh delivery with the id `take:over-17` failed `@age<=6h`. Ids like those of imports and corrections raised doubts.

**Cause.** Version 1 has no field for a record's role, so the merge read it from the id.

**Fix.** Such a record is [written in version 2](../record-versions-at-units.md), where a take has a role and an id means nothing. Until release 0.4 it is refused.

**Test.** `RecordVersionsTest`, and `CountCommandTest.aWaybillCountsOnceAtTwoUnitsAndAnIdsSpellingMeansNothing`.
