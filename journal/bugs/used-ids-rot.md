# Rot in the table of used ids refuses sound appends

Status: fixed

Found by the independent test of units at f41f734, as a lead.

**How it showed.** A flipped bit in its header failed every append with an id, as if the disk were full. One in
a digest refused a true retry, which invites sending it under a new id.

**Cause.** The table has no checksums, and was believed.

**Fix.** A table with a bad header is built again from the kept records, and a clash is checked against the
record itself while that is kept. Rot can still make the table miss a reused id. Hubs then count one record and
show the doubt.

**Test.** `UsedIdsTest.rotInTheTableNeverRefusesARetry`. It was seen to fail without the fix.

**Cost.** None.
