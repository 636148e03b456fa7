# A gap fills at 25 kB a second on any long link

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** After a move, 6 MB that had first been saved in under a minute held up the next record for
over four.

**Cause.** One batch of a fill was sent for each round trip, so the credit never grew.

**Fix.** Fills use the send window, and the hub's `Accepted` frees it.

**Test.** `ThinLinkTest.aFillHasTheWholeCreditUnderWay`. The script exits with 0 after the fix.

**Cost.** A new record can wait behind one credit of fill.
