# A read error made a hub forget a finished hand-over

Status: fixed

**Found by** `muster sim --seeds 9420571 --erasing --granting --attaching`. It has not been seen on real processes.

**How it showed.** A cluster changed to two hubs, the hand-over ended, and the retired hubs were switched off. Three minutes after the last fault, both hubs were waiting for the retired ones again.

**A wrong guess.** The trace has `OLD_DISK` for both new hubs, so the first note and a review took both to be rolled back, which is over the budget of one. But the first such fault at a hub only takes the copy.

**Cause.** One hub had an old disk. The other started its work on shares anew when a fork of the roster was resolved, just as its disk gave read errors. It took the unreadable note for one that knew nothing, and wrote that over it.
The note also says whether the hub has lost shares. So the same error made an emptied hub count as whole, and could end a hand-over too early.

**Fix.** A hub tries an unreadable note again at each tick, and counts as emptied meanwhile. It replaces the note unread only once the hand-over is done and its peers have cleared it, which mends a bad sector.
[The design note](../hand-over-of-shares.md#a-finished-hand-over-was-forgotten) says why the roster is not the place for this.

**Test.** In `ShareHandOverTest`, `aHandOverStaysDoneAfterEveryHubHasFailedToReadItsNote` and `aHubWhoseSharesAreDeletedWhileItRunsCountsAsEmptiedAcrossARestart` fail without the fix.
`aNoteThatCanNeverBeReadIsReplacedOnceItsHubHasLearntAllAgain` covers the bad sector. The seed passes on 5f0d0699 with the fix, but any change of the protocol deals it anew.

**Cost.** While a hub cannot read its note, it is one of the `f + b` that a hand-over does without.
