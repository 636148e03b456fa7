# After a short cut, a hub stops saving a log that has forked

Status: fixed

**Found by** a tester of the fix for [the same stop in other logs](short-cut-stops-saving-on-full-uplink.md), with the script `forked-log-stops-saving-after-short-cut`. Release 0.4.0 has it too.

**How it shows.** A unit was once restored from a backup, so its log has a fork, one record deep. It can use only one of three hubs, and keeps that hub's uplink of 1 Mbit/s full.
From 15 to 55 s after a cut of 5 s, two runs on real processes saved 0 and 194 records, while the hub accepted about 2,900. With no restore, saving goes on.

**Cause.** `BacklogPush` released only logs with one branch. So a forked log's new runs were pushed beyond the peers' gap, and pulls got only what was left.
`UnitService.arrivedOf` also asked for one branch, so the part that the peers had pulled got no receipts. A fork never goes away, so this held for that key for good.

**Fix, in part.** Both go by sizes, and a size names a branch once no other branch is as long. So both now take a forked log of which the peers list more than its other branches have.
A new run gives its room to the release only if it ends beyond those branches too. The script now passes, in 2 of 2 runs.

**Cost.** As for other logs: while a hub sends such a backlog on a full uplink, it takes the unit's new records more slowly.

**What that left.** The branch that the unit left may be the longer one, as after a restore from an old backup. Two clones that both keep writing are left out too.
In virtual time, with 6,000 records left behind and 170 new ones a second on 2 Mbit/s, nothing is saved from second 30 until after the writing stops at second 60.
That needs no cut, and was the same before the fix. It has not been traced, or tried on real processes.
A release would have to name its branch, and read from the peers' entries how much of that branch they hold.

**Fix.** That is what [a cursor](../one-window.md) does: its tip names the branch. Peers also threw away a fork's runs that came out of order, and now keep them until
they fit. The same case saves about 860 records in each 5 s, which is all that the unit writes.

**Tests,** in `FullUplinkTest`, in virtual time. `andWithThatUnitAfterAShortCut` saved 195 records from 5 to 15 s after the cut, and now saves 2,053.
`andWhileTheBranchThatItLeftIsTheLongerOne` has the longer branch left behind.
