# A list of changes gave the sums of a version that did not count

Status: fixed

**Found by** [a trial of depot work](../second-trial-of-depot-work.md).

**How it showed.** A third unit imported an old copy with no hub. A query said 110, in doubt. The next list said that the rows "add up to 70 now", and took a first correction for another version's amount.

**Cause.** The importer took the latest head for the last version. The merge passes over a head that another follows.

**Fix.** `EarlierVersions` chooses as the merge does.

**Test.** `NamedSheetsTest.aListHasTheSumsOfTheVersionThatCountsAndNotOfALaterStaleCopy`.
