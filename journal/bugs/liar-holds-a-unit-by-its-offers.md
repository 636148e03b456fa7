# A liar holds a unit by its offers

Status: fixed

**Found by** the judge of waits, in a simulated `blackout.json`.

**How it showed.** Units that reach two withholders and one honest hub had no save for 24 to 27 s, though the honest hub was up for most of that.

**Cause.** There were three.

- A unit believes that all hubs are slow after two offers, and counted two of the same hub.
- It dials an absent hub again and again, but a hub that was starting took one call and ended it. That hub then no longer counted as absent.
- The patience that it had learnt lasted 15 s. One unit went home to a liar after 12 s of quick saves, and bore with it for 24 s.

**Fix.** An offer now earns 4 s at most, so the next round of asking comes soon. A hub stays absent until it has welcomed the unit, and is dialled each second or so. A move by choice from a quick hub forgets all offers.
Counting offers once for each hub [lost a race](../stalls-by-cause.md#on-real-processes).

**Cost.** Twice the dials to absent hubs while all others are slow, at one packet each.

**Test.** `WaitGateTest.unitsThatTwoLiarsHoldSoonFindAHubThatReturns`. It does not show the third cause by itself, and `blackout.json` was not played again.
