# The steady path: what is left, and why

## The profile

This is one warm hub under `muster scenario one-hub scenarios/peak.json --cores 2`, by async-profiler, before the [fewer rounds of checks](rounds-of-checks.md). The machine was busy, so all work took
about 1.6 times its quiet time. The hub also sent a third of its usual packets, which would add about 5 µs.

| | µs a record |
|---|---|
| Ed25519: heads 6.5, receipts and inventories 1.5, its own units 0.7 | 8.7 |
| The protocol's thread, without signatures and hashes | 8 |
| Packets, without the sockets. The cipher is 1.7 | 5.8 |
| Sockets | 4.8 |
| The index | 3.6 |
| Compilers | 3.6 |
| Commits | 3.1 |
| Answers | 2.7 |
| SHA-256 on the protocol's thread | 2.2 |
| The rest | 3.5 |
| **Sum** | **46** |

**The target of 30 µs is missed.** No step that we found is worth over a fourteenth of this.

## Built

| Change | The profile had given it |
|---|---|
| [Fewer rounds of checks](rounds-of-checks.md) | 31% of the checks at peak, or about 2 µs |
| The index looks for no labels in a plain add | 0.19 µs |
| An epoch is written with no second look-up of each series | 0.14 µs, with many keys |

## Weighed, and not built

None of these was raced. The gains are from the profile, or from the probes of earlier entries.

| Option | Gain | Why not |
|---|---|---|
| Segmentation offload, through Netty's epoll transport | About 3.4 µs on loopback, by arithmetic; [0.5 to 1.5](cpu-at-peak.md#what-did-not-pay) on separate machines; none on emulated links | The kernel wants all packets of a call but the last to be of one size, and a message's differ by their labels and acknowledgments. So `Sender` must fill them exactly. A Netty channel also sends only from its own loop, so the link emulator's packets would wait for a round, and every slow-motion figure would shift |
| Receive offload, or many packets to a call | Under 0.7 µs | It needs the same channel |
| `O_DIRECT` into space allocated ahead | [0.9 µs](flat-path.md#the-commits-wait) | Recovery tells a lost end by a file's size, and queries would lose the page cache. A commit's cost here is its seven sleeps, and not its copy, which is 0.6 µs |
| Give the store the nodes that the intake has hashed | 0.2 µs | A run has under two records, so it completes about as many nodes. Handing them over needs a new argument in each replica. The root of each run costs twice that, and must be worked out |
| Hold bundles until just before a commit | Under 1 µs | The committer would have to wait for the loop |

Segmentation is the next step, if a run on real network cards shows the sockets above a tenth of a hub.
