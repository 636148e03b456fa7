# A power cut takes a new table of used ids, and its ids are forgotten

Status: fixed

Found by the seeded model of the outbox, with seed 1879. It was the one failure in 2,001 seeds.

**How it showed.** The unit took a different record under a used id. `carry` would also have copied a retry of that record.

**Cause.** The table's name was not synced, so a power cut could keep a record and lose the file. An opening that finds no table
builds none, and the record was trimmed before the next id came.

**Fix.** The folder is synced when the table is made, before the first record with an id is queued.

**Test.** `UsedIdsTest.aPowerCutDoesNotTakeANewTableSoThatItsRecordsAreTrimmedUnnoted`, seen to fail without the fix.

**Cost.** One sync of the folder at each opening, until the unit has once closed cleanly with the table.
