# Probes and quotes still fill a unit's thin link

Status: fixed

**Found by** the script `thin-unit-drowns-in-dials`, which failed once on an overloaded machine: 96 of 120 records were saved in 200 s.

**We did not see that failure again.** Eight runs, with all seven hubs and the unit squeezed onto one core or half of one, passed. But they took 81 to 128 s
where the link needs about 55, with 11 to 22 dials. A trace of every packet showed two faults, either of which gets worse when hubs answer late.

**Cause.**

- A new link sent a padded path probe each second until it was answered. That is 1.4 kB a second, on an uplink of 1.2. One dial cost up to 12 kB,
  and the loss that it caused made the hub in use look overdue.
- A slow link makes every save slow, so the unit keeps wanting quotes. [The earlier fix](thin-unit-drowns-in-dials.md) held those back only while the last batch had crawled.
  It missed the first second of a backlog, the moment after a move, and the moment when a resent packet completes two batches at once.

**Fix.** Until a link has been answered, its probes back off as its resends do. A unit dials by choice only when no more is under way than the link has
lately carried in a second, and fewer than two handshakes are unfinished.

**Result.** Five runs took 61 to 82 s, with 8 to 13 dials.

**Test.** `UnitStartTest.aLinkThatIsYetToBeAnsweredLeavesHalfOfTheThinnestUplink` and `ThinLinkTest.aBacklogThatHasJustLeftIsNotJoinedByHandshakesForQuotes`.
