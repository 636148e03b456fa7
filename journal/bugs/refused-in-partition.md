# In three scenarios, cut-off hubs do not accept writes in time

Status: open

**Found by** the history checker, as `refused_in_partition` in `twelve-lost.json`, `island-lost.json` and `eclipse.json`.

**How it shows.** A record stays only in its outbox though a hub has been in reach for 10 s. On 0.4.0 the three had 3, 43 and 1 violations, on busy cores.

**Causes that are fixed.** Each has a test in virtual time.

- [A unit left the hub that accepted its records](unit-leaves-the-hub-that-accepts.md).
- [A hub accepted only what it could push](nearly-cut-off-hub-accepts-nothing.md), and its answers waited for the pacer. That also matters on a busy machine,
  where a hub takes its own pauses for a long, thin link. Traces show hubs pacing links of 160 Mbit/s at 10 kB/s for 20 s.
- [A unit waited at a mute hub](mute-hub.md). The failure of `eclipse.json` fits this, since `u45` waited 25 s while `h45` discarded records. That real run was not traced.

**Runs on real processes.** These are all that were made. Other work shared the cores, with a load of 80 to 560 on a machine of 32.
`island-lost.json` had `--crashes 4 --liars 0`. Build `de64d38e` has none of the fixes.

| Scenario | Build | Cores | Result |
|---|---|---|---|
| `island-lost` | `de64d38e` | 8 | Pass |
| `island-lost` | `de64d38e` | 4 | 86 `refused_in_partition`, 148 `not_saved` |
| `island-lost` | `feee59b0` | 4, at the same time | 87 `refused_in_partition` |
| `island-lost` | `feee59b0` | 8 | Pass, twice |
| `island-lost` | `8f5ccaef` | 8 | Pass |
| `twelve-lost` | `de64d38e` | 8 | Three hubs did not start in time |
| `twelve-lost` | `feee59b0` | 8 | 14 `refused_in_partition`, 50 `not_saved` |
| `twelve-lost --slow 3` | `feee59b0` | 8 | Pass |
| `twelve-lost --slow 2` | `8f5ccaef` | 8 | 1 `refused_in_partition`, of the busiest unit |
| `twelve-lost` | `8f5ccaef` | 8 | 14 `refused_in_partition`, 1 `not_saved` |

`eclipse.json` was not run on real processes, since its 60 hubs do not fit eight cores. One whole run in the timed simulator passed, on `feee59b0`.

**What the traces show.** The hubs' cores were 99 to 100% busy in the failures that were traced, which are all but the last row.

- In the three at real speed, a hub got about 0.2 of a core during the partition, and its protocol's thread 0.04. About five of its threads were waiting for a core at any moment.
  In the first run that passed, those figures were 0.5 and 0.1.
- With `--slow 2`, the protocol's thread of `h0` was 11 s behind when the partition began. The busiest unit had not cleared its backlog when it was destroyed, 10 s later.

**What is left.**

- Not all the violations are of writes. In `island-lost.json`, `h4` also refused samples as busy. It takes 256 at once, was asked for 8 a second, and each took 39 s.
- A hub or a unit that is short of CPU still underrates its uplink, and takes many round trips to correct that.
- No scenario has passed ten times in a row.

**Test.** None for what is left, which has shown only on starved real processes.
