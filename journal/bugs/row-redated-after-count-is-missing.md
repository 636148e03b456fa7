# A row that was dated after its count was missing from the sum

Status: fixed

**Found by** a tester's script, `row-redated-after-count-is-missing`.

**How it showed.** A row was typed in ahead of its truck, the shelf was counted, and the row then got its true time. Its goods were never added, with no doubt.

**Cause.** A count takes in a name that it has seen, whatever the time of that name's latest row.

**Fix.** In [version 4](../fourth-query-version.md), such a row is in doubt as `presumed_counted`.

**What it cost.** So is a counted row with a waybill and no time of its own, if a unit that lacks the sheet's history writes it again.

**Test.** `alike.txt` and `MendedNamedRowsTest`. `LaterVersionTwinTest` holds the index to the merge.
