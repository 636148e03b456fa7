# Units stayed at a hub that saved nothing

Status: open in part

**Found by** `past-the-limit.json` on sixty machines, where a unit had no save for 28.7 s. A copy with ten hubs showed 31 s.

**Cause.** A unit left a late hub only once it had waited longer than another hub's offer. An offer is twice what that hub's units wait for 64 KiB, and in an overload it grows faster than the wait.
So a withholder kept its units for up to 30 s. Its own word also put off the first question by 8 s.

**Fix.** An offer says nothing of a unit that gets no save at all, since an overloaded hub still gives each log a turn about once a second. After 2 s of that, any hub that answers is given the oldest records on trial, whatever it offers.
The unit moves if they are saved there. So it cannot be drawn to a liar, which capping the offers had done. A hub's own word now earns 4 s, like any other's.

| Longest stall, s | Before | With trials | And 4 s, and [backlogs of two holders pushed](../draining-a-backlog.md) |
|---|---|---|---|
| Ten hubs, a withholder and a power cut | 31.1 | 14.5 | 8.1 |
| Six overloaded hubs and a withholder, two seeds | 23.8, 33.2 | | 6.7, 10.5 |

Two more causes showed then. A liar that had passed on one receipt was never left after a trial, since it had saved *something*. Now 2 s with no save is enough. The last row then had 5.8 to 6.4 s in four seeds.
And a unit that had left a liar went back to it on its word within a second, because first saves after a move are slow. That was the hangover of draws 5068 and 5098. It now gives the new hub 2 s, unless several hubs have failed alike.
Asking for a trial there instead kept a unit at a liar for 10 s.

A last cause showed when we tried to believe offers for only 3 s. A unit whose moves had proved needless learnt a patience of up to 30 s, and then sat all of it out at a withholder.
Three seeds stalled for 17, 24 and 30 s. Now 4 s with no save at all brings a trial, whatever the unit has learnt, and those seeds had 6.2 to 7.1 s.

**Cost.** In a stall of all hubs, a unit sends 2 kB to each other hub that it asks.

**Open.** Twelve seeds of the last row stall for 4.3 to 7.1 s, and the judge allows 5.3. A unit waits 4 s, and then needs a dial and a save at a hub that is overloaded.
A trial after 2.5 s gave 4.9 to 7.1 s, and believing offers for 3 s gained nothing either. Both cost more dials, and were not kept.

**Test.** `WaitGateTest.unitsLeaveAWithholderThoughAllHubsAreOverloaded`. `FailoverTest.patienceThatSlowSavesTaughtDoesNotKeepItAtAHubThatSavesNothing`. `WaitGateTest.theyLeaveItBeforeTheyStall` is expected to fail.
