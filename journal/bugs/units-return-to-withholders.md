# Units go back again and again to a hub that saves nothing

Status: fixed

**Found by** an eclipse among 20 hubs in the timed simulator, with a log of every slow unit's dials.

**How it showed.** Outside the eclipse itself, nearly all slow saves were of units that had a sound hub, and had left it for a withholder. One unit did so four times in a minute, at 3 to 5 s each.

**Causes.** A withholder has no load, so its quote is the best. Then:

- A unit remembered only the last hub that had failed it. Of two bad hubs in a row, the first was never kept away from.
- Just after a move, either hub may have spread the records, but the one in use got the credit. So a sound hub was blamed, and the withholder cleared.
- A hub that had once been left stayed "tried in vain", though it had since saved well. The unit waited twice as long before going back there.

**Fix.** All failed hubs are remembered, and are judged once the unit has only one link again. A hub that takes records and fails from the start is kept away from for 160 s, and not 10. A timely save clears a hub.
Giving the credit to the hub that brought the receipts did not work: a withholder brings them too, once another hub has spread the records.

In `rejoin-hostile.json`, the p99 of other hubs during the return went from 1,321 ms to 406 and 492, for two seeds.

**Test.** `BadHubsTest.twoWithholdersInARowAreBothKeptAwayFrom`.
