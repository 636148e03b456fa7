# Waits that are still too long

Status: open

**Found by** `muster sim waits`, on the new flow control. 0.4.1 fails the same draws. No record is lost, and no answer is wrong.

| Draw | How it shows | What the trace shows |
|---|---|---|
| `overload-59` | All downlinks are offered three times what they carry. Units within their fair share wait longer than their limit, and some wait too long to be accepted | The flood of the first second takes two or three more to drain. A unit a little over its share is accepted only as fast as it is saved. [Most overload draws](../goodput-in-a-surge.md#where-it-stands) fail so |
| `fade-72` | All downlinks fade to 68 kbit/s for 12 s. Records wait several times their limit of about 2 s to be accepted | In like draws, inventories and repeated packets alone overflow such a link, and [the acknowledgments that would stop them are lost too](../goodput-in-a-surge.md#fades) |
| `nat-83` | The downlink of a hub behind NAT fades to 150 kbit/s. Light units at it wait about 10 s | They can reach no other hub, and with a busier one they write about as much as the link carries. [Three other causes](../hubs-behind-nat.md) are mended |

These stall or recover late. [Other causes](../stalls-by-cause.md) are mended. No bound has been proved impossible.

| Draw | What the trace shows |
|---|---|
| `fade-100312` | Both peers of a hub fade to half the load, and their own units take half of that. The hub sends 8 kB a second, so its 15 logs get a turn every 6 to 12 s |
| `fade-100412`, `fade-100342` | Most links fade to 58 kbit/s. The pacer needs 2 to 3 s to notice, and by then has committed up to 25 s of copies |
| `cpu-100505` | A hub has a fiftieth of a core, and its units can reach no other |
| `cpu-100445` | A cold hub with a quarter of a core is busy throughout. The simulator charges it about 300 µs a record, and the judge's limit allows 320. It passes narrowly on the last build, with no fix aimed at it |
| `power_cut-100341` | Peers push into a new link before its handshake has crossed the hub's thin downlink, and so keep it out for 3 s |

## By kind

The work on [draining](../draining-a-backlog.md) and on [windows](../opening-a-window.md) **gained nothing on new draws.** Of draws 6001 to 6200, 48 failed at 4a2463d3 and 49 at db6ceda1. Of those, 10 and 13 stalled or recovered late.
Few draws have a long backlog at one hub, or a liar in an overload. These are the 41 failures among draws 5001 to 5200 at 4a2463d3.

| Kind | Draws | What stands in the way |
|---|---|---|
| Overloads | 18 | [The first three seconds of a surge](../opening-a-window.md#why-overloads-still-wait-too-long) |
| Power cuts | 7 | In two of three that were traced, 60 units' calls and first batches overflowed a downlink of 1 to 2 Mbit/s, and one unit was served only after 5 s. In the third, a new pacer overflowed its uplink |
| Fades of hubs' or units' links | 6 | As above |
| Hubs with a fiftieth of a core, or cold ones with a quarter | 4 | As above |
| Crowds and a fork | 4 | Three are under twice their limits, and were not traced. In the fork, a partition left one thin peer |
| Liars | 2 | [Mended](units-stay-at-a-hub-that-saves-nothing.md). Draw 6108 still goes back to its liar, after 2.03 s |

## Whole scenarios

Two whole scenarios miss their targets for report-to-proof, in one simulated run each.

| Scenario | p50 / p99, ms | Target | Where the tail is |
|---|---|---|---|
| `thin-links` | 820 / 2,585 | 800 / 1,500 | A hundred units return. Each hub spreads their backlogs with its whole first window, and the relays' uplinks overflow for 5 s. At other times the p99 is 1,470 |
| `blackout` | 182 / 806 | 500 | Half of the slowest proofs are of the ten seconds in which 18 hubs return. The others follow the start of a lie or an outage. |

**Test.** `WaitGateTest` has a draw of each kind, and expects it to fail.
