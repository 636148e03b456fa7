# Getting each record to 60 hubs

## The problem

At peak the busiest hub takes 23% of 14 MB/s. Sent to 59 peers that is 1.5 Gbit/s, on a 300 Mbit/s
uplink. A proof waits for every record that its witnesses list, so the slowest of 59 incoming links
sets report-to-proof, and not the median one.

## The race, in a model

No machines were to be had at first, so we ran the real hub and unit state machines in virtual time,
over a sketch of TCP with loss and shared caps, but no congestion window and no CPU cost. It is in
commit 9de5571. Each row is one run of 6 measured seconds of `peak.json`, with the busiest hub
killed in the fifth. Times are p50/p99 in ms.

| Design | Report-to-proof | Acknowledgment | Wire bytes |
|---|---|---|---|
| Direct push | 711/never | 227/never | collapsed |
| Two-level tree, whole bundles (f96d11d) | 294/737 | 210/718 | 1.31 |
| Two-level tree, 12 KiB pieces (b5a24c9) | 285/427 | 203/512 | 1.33 |

The tree has no fixed shape. A hub sends each bundle to as many hubs as its uplink budget allows, and
deals the rest out among those by their spare room. With room to spare that is direct push, so quiet
hubs pay no second hop. Small pieces won because one lost packet in a 64 KB bundle held up all of
that hub's units.

The same model gave a p99 of 3.8 s for `thin-links.json`, and a catch-up of a million records in
1.21 times the link's minimum.

## On real machines the model was wrong

54 hubs on separate 4-core machines, 80 ms, 1% loss, 300 Mbit/s, cuts of `peak.json` of 45 to 75 s.
One run for each row. The virtual network itself takes about 1.3 cores of each machine.

| Build | Saved a second, of 19,700 | Report-to-proof p50/p99 | Hub CPU a record |
|---|---|---|---|
| As modelled (b5a24c9) | about 10,500 | 17 s/never | 95 µs |
| Larger young generation, less inlining | about 12,000 | 7.3 s/never | 101 µs |
| Heads checked off the event loop; being behind made cheap (09c8cf1) | about 16,000 | 3.3 s/never | 96 µs |
| 12 KiB batches, fewer partial receipts, no relaying by laggards, a trained start-up archive (da6dc6f) | all | 2.2 s/13.5 s | 77 µs |
| The same, pulling sooner (ff156a9, reverted) | all, in the end | 2.1 s/27 s | 78 µs |

What the profiles showed:

- **One event loop was the limit, not the uplink.** A third of it was Ed25519. The hub's own measure
  of its uplink queue stayed near 0 throughout.
- **Being late was expensive, which made hubs later.** A hub that lagged by 400 ms asked every peer to
  spell out hundreds of logs, and planned pulls again after each answer. That was another third. Now it
  asks only when spelling out could complete a proof.
- **BBR paces each connection by what it has carried.** Most ran at 2 to 6 Mbit/s, and one in five of a
  small sample had unsent bytes. A unit's 256 KiB batch then blocks a relay's links for half a second.
- **The tail is the busiest hub.** With 104 units it runs 100 to 200 ms behind its timers, and its
  heaviest unit's backlog is the p99.

## Datagrams, and then the busiest hub

Those profiles led to [a datagram lane](datagrams.md). With it the bottleneck moved three times. Cuts of
`peak.json` of 50 or 60 s from cold, on real four-core machines; one run for each row. Work on proofs,
the collector and the units' links landed between rows too, so no row isolates one change.

| Hubs | Build | Report-to-proof p50/p99 | Acknowledgment | µs a record at peak | The tail was |
|---|---|---|---|---|---|
| 44 | Datagrams (c25f203) | 473/2,863 | 250/2,417 | 77 | The busiest hub: 238 Mbit/s out, 3.6 of 4 cores, round trips over 200 ms |
| 44 | It sends two copies where it sent six (59874f3) | 318/1,373 | 253/766 | 78 | The three or four slowest machines |
| 44 | Bundles every 40 ms, not 20; signature tables | 297/790 | 254/744 | 67 | Units that stayed at two slow machines |
| 60 | Units move away; fewer inventories (693bc86) | 318/1,043 | 251/854 | 66 | The busiest hub, in the 13 s after peak is reached |
| 60 | Relayed pieces of 20 KiB, not 12 | 313/979 | 246/524 | 64 | Stalls of about a second at many hubs at once |

- **A busy hub should send less than its share, not more.** We had given every hub 1.4 times an even share
  of the sending. But a hub that cannot reach everyone directly pays for two hops anyway, so its extra copies
  bought nothing, and serving its units already cost it as much as five copies.
- **Pieces can be larger without TCP.** They were small so that a lost packet would hold up little. Each
  brings 59 receipts back to the origin, which was taking some 16,000 a second.
- **With two relays, one that stalls stops half the cluster.** The other half lists the bundle, so the first
  half can prove nothing until it has pulled it. We took the stalls in the last row for that, without
  tracing one. The origin now hands the bundle to another relay after two round trips of silence (2d5f695).

## The race, on real machines

Sixty hubs, 900 units, 20,000 records a second, at 693bc86, which has a switch for each design. Units used
datagrams in all of them. Each design had one run from cold, in which the loss at every hub rose to 10% for
3 s, and later three hubs, one of them the third busiest, were capped at 40 Mbit/s. Figures are
report-to-proof, and then acknowledgment, p50/p99 in ms. Reads at the three hubs are left out; they gave no
fresh proof while capped, and no wrong one. The last column is a separate run at 5,000 a second, with 60
Mbit/s up and 300 down.

| Design | Skew alone | The burst, and 2 s after | Three slow hubs | Wire bytes | Thin uplinks |
|---|---|---|---|---|---|
| Direct push, TCP | 3,157/never; 566/never | Not run | Not run | 1.37 | Not run |
| Relays, TCP | 1,044/2,545; 580/1,071 | 2,529/never; 870/never | 1,944/never; 604/never | 1.28 | 344/618; 233/461 |
| **Relays, datagrams, parity on the first hop** | 341/1,327; 255/912 | 430/719; 335/665 | 370/1,414; 260/721 | 1.34 | 308/633; 239/453 |
| Relays, datagrams, parity on all | 351/1,083; 272/793 | 467/1,635; 303/759 | 313/1,681; 258/515 | 1.56 | Not run |

"Never" means not by 6 s after the load ended; both TCP runs at peak failed their check for that. The
windows hold 270 to 930 reads, so a p99 is the few worst, and the two datagram rows differ by less than two
runs of one design do. Parity on everything costs a sixth more bytes for certain, so it lost. At a quarter of
peak, TCP is as good as datagrams.

Three earlier runs of this race were void. We had started each before the last had ended, with the same keys
and ports. The new hubs met the old ones, were shown inventories newer than their disks, and rightly
marked themselves lost.

With that design, the whole of `peak.json` gave 314/759 ms at 2b46fbf. The cluster-wide stalls were not looked
for again; what is left is mostly the busiest hub's machine, and one unit on it.

## Thin links at 60 hubs: first tries

We tuned for `thin-links.json` with 20 emulated hubs, where the worst read took 2.8 s. Sixty real ones gave
2.8 s at p50 and 15 s at p99, with the worst seconds just after 100 silent units returned. Hubs received 2.2 bytes
for each of payload, which is more on average than a thin uplink sends.

Two remedies are in 189e9b7, for links over 175 ms only. Each had one run of 70 s on 60 emulated hubs. We did not run
the unchanged code on that rig, so neither is known to be a gain, and neither was kept.

| Remedy | Report-to-proof p50/p99 | Wire bytes |
|---|---|---|
| Inventories and bundles less than half as often | 3,150/8,359 | 2.14 |
| That, with later pulls, later handovers, and an uplink estimate that rises slowly (`-Dc=12 -Dh=6 -Dr=100 -Dg=60`) | 2,036/7,554 | 2.00 |

The second run's counters showed bundles going stale, and we guessed that windows which follow the round trip were to blame.
That was wrong too. [Thin links](thin-links.md) has the cause.

## Compression

Each frame with records is compressed by itself, since bundles arrive in any order and one frame goes to many
hubs. A stream for each connection would compress small bundles better, at 59 times the work. We tried keeping
even a 2% gain on the incompressible load, for the repeated headers: wire bytes went from 1.36 to 1.35, so the
threshold stayed at 10%.

## Wrong guesses

- That a model without CPU would rank the bottlenecks. It ranked the designs, and was 30 times too
  hopeful about the p99.
- That pulling sooner would go round the stalled TCP links. About 7% of records came by pull even after a
  2 s wait, so we cut the wait to a quarter of a second. Wire bytes rose from 1.22 to 1.35, and the
  extra work made hubs that were already short of CPU later still.
- That error correction was what datagrams were for. It was the pacing.

## Not yet tried

- Asking only about 35 hubs for each receipt, and none that lags.
- Warming a hub's code before its first peak. Most of a short run's tail is the compiler's.
- Leaving the root out of each head, and unchanged fields out of each inventory. By our count that is the 3 to
  4% of bytes by which we miss 1.3.
