# Needless fills hold up new records

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** A unit at 128 kbit/s flooded its link with old records for a hub that was catching up, and
its new records waited 5 to 20 s.

**Cause.** The hub asked for its whole gap, and the unit sent it with no credit.

**Fix.** Fills take only the room that new records leave, and end as soon as a save shows that enough hubs hold
the log. After that, a new request on that connection waits 2 s for the next save to do the same. The unit
decides this on receipts that it has checked. The hub could have gone by its peers' inventories, but a liar's
could then stop a fill that is needed.

**Test.** `ThinLinkTest.aFillEndsOnceASaveShowsThatOtherHubsHaveIt`. The script exits with 0 after the fix.

**Cost.** A needed fill that follows a needless one starts 2 s late.
