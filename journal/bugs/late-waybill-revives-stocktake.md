# A late waybill lets an old stocktake stand for a depot that a take has emptied

Status: open

**Found by** an independent test of the fixes to decisions, at ff3f4db3.

**How it showed.** A key has both ops. It gets 100, a take of 80 now, a stocktake (`set`) of 80 from two hours ago, and
then, from the dispatcher's unit, a waybill of -20 from three hours ago. The sum is 0, and `>=80` is a go.

**Cause.** `Grounds.standingValues` passes over a sum that was back at zero before the key was last set, so that a slip
of the op does not block a key for good. It judges that by each unit's *last* record, whose time need not be its latest.

**Where it stands.** No fix has been built. Never passing a sum over would bring back the key that is blocked for good, and
keeping every sum that has a take would refuse a go on a depot that was emptied and then counted anew.
The answer to Newest could also carry the newest record of any sort, and a decision could ask for it whenever a sum of
zero stands beside a `set`.

**Test.** `DoubtsTest.norDoesItHideATakeThatEmptiedTheDepotAfterAStocktake`, expected to fail.
