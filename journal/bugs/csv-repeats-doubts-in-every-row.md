# Every row of a CSV or GeoJSON file had every doubt

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** With 100 keys in doubt the file grew some fifty times, and sound rows said `IN DOUBT` too.

**Cause.** One `warning` was made from the first page, and copied to each row. For the same reason, no format
showed the doubts of later pages.

**Fix.** `AnswerLabel` gathers the doubts of all pages. A row has those on its own key or a look-alike, and
otherwise one short sentence.

**Test.** `QueryFormatsTest.aRowHasOnlyItsOwnDoubtsAlsoOnALaterPage`. The test fails without the fix. The
script exits with 0.

**Cost.** `doubts` in JSON, and `label` in GeoJSON, now come after the rows.
