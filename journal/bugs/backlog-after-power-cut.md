# Every peer pulled a restarted hub's backlog from it

Status: fixed

**Found by** `past-the-limit.json` on sixty machines, where one hub sent its backlog 35 times over. The scenario `backlog-after-power-cut` shows it with twenty hubs.

**Cause.** A restarted hub lists all that is on its disk, and declines pulls for what it is about to push. It declined only while it listed the whole log, which ended with the unit's next record.

**Fix.** It declines while it lists more of the log than it has sent. The backlog is saved in 15.7 s, where it took 99.8.

**Dropping the condition altogether** drains it as fast, but a review then saw the longest stall of another case go from 13 to 26 s. With no condition, the hub also declines pulls for ordinary records that it has
already pushed and that a peer has lost. Those are repairs, which no push is about to bring. The chosen condition leaves them as they were. The review's file was not kept, so these are
small copies of `past-the-limit.json`, with a liar, lost hubs and a power cut. None doubled its stall, so that this was the cause is inferred. Proofs did slow down.

| Two seeds each | Before | No condition | Chosen |
|---|---|---|---|
| 20 hubs: longest stall, s | 12.9, 11.4 | 12.0, 11.6 | 13.0, 11.4 |
| 20 hubs: report to proof, p99, s | 10.5, 7.2 | 15.7, 11.3 | 10.5, 7.2 |
| 12 hubs: longest stall, s | 12.4, 13.1 | 12.9, 10.9 | 12.5, 12.5 |

On sixty machines most backlogs were still pulled, for [two more reasons](../draining-a-backlog.md).

**Test.** `ListedBacklogTest.oneFromBeforeARestartIsRelayedThoughItsUnitWritesOn`.
