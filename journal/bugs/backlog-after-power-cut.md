# Every peer pulled a restarted hub's backlog from it

Status: fixed

**Found by** `past-the-limit.json` on sixty machines, where one hub sent its backlog 35 times over. The scenario `backlog-after-power-cut` shows it with twenty hubs.

**Cause.** A restarted hub lists all that is on its disk, and declines pulls for what it is about to push. It declined only while it listed the whole log, which ended with the unit's next record.

**Fix.** It declines while it lists more of the log than it has sent. The backlog is saved in 15.7 s, where it took 99.8.

**Test.** `ListedBacklogTest.oneFromBeforeARestartIsRelayedThoughItsUnitWritesOn`.
