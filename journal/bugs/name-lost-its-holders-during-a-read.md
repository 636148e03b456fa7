# A name lost its holders during a read

Status: fixed

**Found by** an independent test of imports, before any release had the fault.

**How it showed.** Of 870 reads of a sheet with named rows, 11 failed with HTTP 500, each just as a new version arrived.

**Cause.** A name's first four holders lay in one value, and the fifth moved them all to a range of keys. A read looks the value up as it
is now, but its cursor shows the store as it was when the cursor was opened. So it saw that they had moved, and found none where they
had gone. A count's includes went the same way, and would have given a wrong sum with no error. The twin tests missed it, since nothing
was indexed during their reads, and the store in memory has no snapshots.

**Fix.** Nothing moves. The first four stay in the value, and only later ones go to the range.

**Test.** `RocksIndexTest.whatIsIndexedInTheMidstOfAReadChangesNoAnswer`.
