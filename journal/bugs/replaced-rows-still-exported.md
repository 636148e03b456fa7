# Replaced rows were still exported

Status: fixed

**Found by** a review of 0.3, with a sheet of 100 households that was replaced by one of 110.

**How it showed.** The map had 210 points, and no warning.

**Cause.** A log's value lists superseded entries with a mark. CSV and GeoJSON made the mark a column, and the manual told
users to filter by it. A map draws every row.

**Fix.** Exports of a value leave those entries out, and say on standard error how many. Rows of a replaced sheet of record
version 2 are void, so they are in no value at all. A history is asked for in order to see everything, so it keeps each
record, and the `warning` of one that does not count says why.

The same kind: `query --contested` printed two reports of each key, and the third could be the only "closed". It now reads
each listed key at the same proof.

**Tests.** `QueryFormatsTest.aSupersededEntryIsInNoExportOfALogAndIsFlaggedInOneOfItsHistory`, `theListOfContestedKeysHasEveryReport`.
