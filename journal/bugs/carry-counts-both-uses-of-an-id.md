# `carry` makes both uses of an id count

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** A waybill that 0.1 took as 500 and as 450 summed to 950, with no doubt.

**Cause.** `carry` took the id off the second record, to get it past the outbox's check.

**Fix.** If both are carried they keep the id, so the second is a repeat and the key stays in doubt. If the
first stands, a second `add` is left out and named, so the sum stays as it was, though its doubt ends. A second
`set` or `log` is carried, since it can double nothing.

**Test.** `ExportIngestTest.aSecondUseOfAnIdDoesNotStartToCountByBeingCarried`. It fails without the fix.
The script exits with 0.

**Cost.** None.
