# A waybill that a count included was added again in another spelling

Status: fixed

**Found by** a trial of deciding and importing, on real hubs.

**How it showed.** A count of 150 included `WB 882`, and that delivery of 50 was entered as `WB-882`. The sum was 200, with no doubt. So it was for `WB-0883` and `WB-883`, and for `884` and `WB-884`. An issue named `TRUCK 19` was also subtracted beside the take of `TRUCK-19`.

**Cause.** Two adds were compared by their stems and numbers, but an included name only by its fold.

**Fix.** An included name is compared as an add's is. If the record is there already, the count is refused with its right spelling. If it comes later, it is in doubt, from query version 4. A count states no amount for what it includes, so a bare number must have three characters to meet a longer name. The issue was put right with the rule for when two refs may be one.

We weighed having the count store the stem as a second name, with no change to the merge. That catches `WB-882` for `WB 882`, but not the reverse. The index's first version failed its twin test, since a verdict that was kept for version 3 served version 4.

**Cost.** The index has up to two more labels for each included name.

**Test.** A case of the transcript `alike.txt`, `LaterVersionTwinTest.onWaybillsThatCountsInclude` for the index, and `CounterTest.anIncludedWaybillMustBeSpeltAsItsRecordHasIt`.
