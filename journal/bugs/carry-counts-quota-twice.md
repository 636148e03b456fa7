# A carry counted the quota twice

**Found by.** A tester, with the script `sums/carry-counts-quota-twice`.

**How it showed.** A unit that had used over half of its quota could not get past a gap.

**Cause.** Both outboxes shared the file `quota-used`, so the copies were added to their originals.

**Fix.** The second outbox has its own notes. Those of the old log go with it, and any opening drops a note that counts more records than
the log has.

**Test.** `SecondOutboxTest.theQuotaOfTheNewLogLeavesOutTheOld`.

**Cost.** None.
