# Lean units

## The problem

The lab opened each unit as an app does, with a folder, a lock, an outbox, a thread that syncs it and two sockets. At 4,000 units it
[ran out of open files](bugs/lab-runs-out-of-files.md). At peak its 900 units also took more CPU than any hub, and synced on the hubs' disk.

## The choice

A lean unit is the product's `UnitNode`, `Endpoint` and TLS on one of up to four event loops. Its outbox is in memory, and a sync takes 1 ms.
Units share a UDP socket for each loop, since a hub goes by a packet's circuit id. Each link keeps its own TLS connection, which is its one open file.
Handshakes run on other threads, so that a returning crowd does not delay those who are connected.

`UnitDriver` plays both kinds, so there is one schedule and one history. Whole units stay the default up to 2,000, since only they test the real outbox under
power cuts, and only they can rejoin a run after their machine has lost power. `UnitFaultsTest` puts both through every event.

## Measured

On 0833b67e's product code and 32 cores. Each is one run.

| Run | Result |
|---|---|
| `peak.json --slow 4.1` | Units and readers used 2.5 to 2.6 real cores, with every proof checked. Records were made 4 or 5 ms late at p99. How that CPU divides was not measured |
| `crowd-small.json --slow 2 --load-cores 8 --until 70` | No violation, and all 145,873 records saved. From second 15, report-to-proof was 199/1,788 ms. The median was near 190 but for the return of 5,000 units, when it reached 1.4 s. A hub used 1.2 cores and 855 MB. Units and readers used 3.1 cores. **Flagged:** the host took 10%, and 9,777 dials waited for a file |
| `crowd.json --slow 6 --load-cores 8 --until 38` | It opened 15,000 units and began. It was stopped after 400 s with no report, while the host took about 5%. Whether it was still settling or checking is not known |

## Why `crowd.json` gave no report

With 8 real hubs and 15,000 units at `--slow 2`, a run of 26 s took 142 s, and a profile showed where.

| Cause | Change |
|---|---|
| Units opened 64 at a time, so the wait for round trips grew with the factor: about 45 s at 2 | 64 for each step of the factor |
| The units' side of TLS used the JDK's Ed25519, which was two thirds of its handshakes' CPU | The same native code as hubs |
| A full audit makes a request for each log, and the budget counted only records | A log counts as at least 150 records |
| The checker hashed every unit's entry for every proof | It hashes those that differ from the proof before |

`crowd-short.json` has the return, the peak and the faults within 26 s. In the timed simulator `crowd-small.json` took 7 minutes and 7 GB, and `crowd-short.json` ran out of 14 GB.

## Open

A unit that hears nothing for a second dials its next hub too. So 5,000 that return at once can want 15,000 sockets beside the 5,000 in use, and the lab has 16,000 to give
under a limit of 20,000. The rest wait, and the report says so. That spares the hubs some handshakes, so time such a return with a higher limit.
