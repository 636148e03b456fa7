# A follower that moves to a lagging hub counts a named add twice

Status: fixed

**Found by** the [independent check of the release](../independent-check-of-the-release.md).

**How it showed.** Two units report waybill WB-1. Hub A has only the first report, and a follower counts it there. The follower then asks hub B, which has only the second.
B lists that as `counted`, and no later page says otherwise. The follower's sum holds the delivery twice, while every hub's holds it once.

**Cause.** A record is marked by the hub's frontier, which need not include the cursor. That was [mended before](feed-lists-superseded-log-record-as-standing.md), but only for `log` records,
since no other unit's record could then change the mark of an add. Names, copies and cancelled takes can, and nobody went back to the old argument.

**Fix.** Once the roster allows those, a page that lists any add, at a frontier that lacks part of the cursor, sets `roster_changed`. A plain add needs that too: the follower may have passed its copy.

**Cost.** One new answer after a move to a hub that is behind.

**Test.** `ChangeScanTest.anAddFromAHubThatLacksPartOfTheCursorMayHaveBeenCountedAlready`.
