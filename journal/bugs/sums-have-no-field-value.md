# A large kind of sums is said to have no field `value`

Status: fixed

**Found by** an independent check of the manual's examples, on 6,000 sums.

**How it showed.** `--kind supply --where 'value<100'` was refused with "No record of kind supply here has the field value" whenever
nothing matched, and always on `/v1/changes`. It began once the hub had made the kind's columns, so hubs differed.

**Cause.** `FieldScan` took the names of the columns for the fields of the kind. But sums, counts, sheets, records that could not be
read and the overtaken reports of a long `set` series are in no column. A table also holds the kinds that look like its own,
so a field of `Road` passed for one of `road`.

**Fix.** If a sought field has no column, the scan reads the series that the table does not hold whole. It does not use a table of
several kinds. Reading the whole kind for every missing name would be simpler, but each misspelt field would then cost a full scan.

Columns may still know a field from a record just past the frontier. The question is then answered, rightly, and not refused.

**Test.** `KindTablesTest.aKindHasTheSameFieldsOnceItHasATable`.
