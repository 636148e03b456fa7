# One hub's fast clock stops a reader with a cluster token

**Found by** a tester's script, `fast-hub-clock-stops-moving-reader`, and by the weighing of [a default expiry](cluster-tokens-never-expire.md).

**How it showed.** A reader was told that its token had expired, though two sound hubs were in reach.

**Cause.** It took any hub's 401 as final.

**Fix.** A hub names expiry as its reason, and the reader then asks the others.

**Test.** `HubRaceTest.butOneThatHasExpiredByOneHubsClockIs`.

**Cost.** A token that really has expired is tried at every hub.
