# A liar holds a unit by its offers

Status: fixed

**Found by** the judge of waits, in a simulated `blackout.json`.

**How it showed.** Units that reach two withholders and one honest hub had no save for 24 to 27 s, though the honest hub was up for most of that.

**Cause.** There were three.

- A unit believes that all hubs are slow after two offers, and counted two of the same hub.
- It dials an absent hub again and again, but a hub that was starting took one call and ended it. That hub then no longer counted as absent.
- The patience that it had learnt lasted 15 s. One unit went home to a liar after 12 s of quick saves, and bore with it for 24 s.

**Fix.** Offers count once for each hub. A hub stays absent until it has welcomed the unit, and is dialled each second or so. A move by choice forgets all offers.

**Cost.** Twice the dials to absent hubs while all others are slow, at one packet each.

**Test.** `WaitGateTest.unitsThatTwoLiarsHoldSoonFindAHubThatReturns`. It does not show the third cause by itself.
