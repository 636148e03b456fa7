# Waits that are still too long

Status: open

**Found by** `muster sim waits`, on the new flow control. 0.4.1 fails the same draws. No record is lost, and no answer is wrong.

| Draw | How it shows | What the trace shows |
|---|---|---|
| `overload-59` | All downlinks are offered three times what they carry. Units within their fair share wait longer than their limit, and some wait too long to be accepted | The flood of the first second takes two or three more to drain. A unit a little over its share is accepted only as fast as it is saved. [Most overload draws](../goodput-in-a-surge.md#where-it-stands) fail so |
| `fade-72` | All downlinks fade to 68 kbit/s for 12 s. Records wait several times their limit of about 2 s to be accepted | In like draws, inventories and repeated packets alone overflow such a link, and [the acknowledgments that would stop them are lost too](../goodput-in-a-surge.md#fades) |
| `nat-83` | The downlink of a hub behind NAT fades to 150 kbit/s. Light units at it wait about 10 s | They can reach no other hub, and with a busier one they write about as much as the link carries. [Three other causes](../hubs-behind-nat.md) are mended |

Of 300 unseen draws, [25 stall or recover late](../thin-links-that-overflow.md). These were traced, and are not mended.

| Draw | What the trace shows |
|---|---|
| `basic-100510`, `fade-100312` | A hub sends nothing of its own for 7 to 9 s, in the first even after the fade has ended. Its window is full of flights that no receipt ends. They were probably lost, and the timeout is four times a save that took seconds |
| `fade-562`, `fade-442` | All links fade to 90 to 200 kbit/s. Units offer their hub over twice its downlink, a fifth of it parity, and a tenth of the ideal is saved |
| `power_cut-491` | A unit's handshake is lost in a downlink that the hubs' first windows overflow, and it says hello 3 s after its hub listens |

Two whole scenarios miss their targets for report-to-proof, in one simulated run each.

| Scenario | p50 / p99, ms | Target | Where the tail is |
|---|---|---|---|
| `thin-links` | 820 / 2,585 | 800 / 1,500 | A hundred units return. Each hub spreads their backlogs with its whole first window, and the relays' uplinks overflow for 5 s. At other times the p99 is 1,470 |
| `blackout` | 182 / 806 | 500 | Half of the slowest proofs are of the ten seconds in which 18 hubs return. The others follow the start of a lie or an outage. One unit has no save for 24 s |

**Test.** `WaitGateTest` has each draw, and expects it to fail.

**Not traced to the end.** In draws 100510 and 100312 a hub sends nothing of its own for 7 to 9 s, probably because lost flights fill its window. In a simulated `blackout.json`, one unit has no save for 24 s. Neither has a test.
