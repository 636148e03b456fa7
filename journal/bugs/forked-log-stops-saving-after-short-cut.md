# After a short cut, a hub stops saving a log that has forked

Status: open

**Found by** a tester of the fix for [the same stop in other logs](short-cut-stops-saving-on-full-uplink.md), with the script `forked-log-stops-saving-after-short-cut`. Release 0.4.0 has it too.

**How it shows.** A unit was once restored from a backup, so its log has a fork, one record deep. It can use only one of three hubs, and keeps that hub's uplink of 1 Mbit/s full.
From 15 to 55 s after a cut of 5 s, two runs on real processes saved 0 and 194 records, while the hub accepted about 2,900. With no restore, saving goes on.

**Cause,** from reading the code. `BacklogPush` releases only logs with one branch. So a forked log's new runs are pushed beyond the peers' gap, and pulls get only what is left.
`UnitService.arrivedOf` also asks for one branch, so the part that the peers have pulled gets no receipts. A fork never goes away, so this holds for that key for good.

**Test.** `FullUplinkTest.andWithThatUnitAfterAShortCut`, in virtual time, is expected to fail. From 5 to 15 s after the cut, 195 records are saved.
`aHubKeepsUpWithAUnitThatWasOnceRestoredFromABackup` leaves out the cut, and saves 1,683 in those seconds.
