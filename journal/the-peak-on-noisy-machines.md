# Where the peak's delay and CPU go on sixty machines

## The problem

At the peak, sixty machines acknowledged in 255/490 ms, where the timed simulator gives 184/242. A record cost a hub 69 µs, against a target of 40.
The figures here are from [one run of the starting build](past-the-limit-on-sixty-machines.md), seconds 40 to 90, unless they name the simulator. Pairs are p50/p99.

## The CPU is flat

Profiles of three hubs, in µs a record:

| The loop | 17.9 | Packets | 18.2 |
|---|---|---|---|
| Appending runs. Half of it is hashing that the formats demand | 4.9 | `sendto`, and the JDK around it | 6.5 |
| Signing receipts, with their manifests | 2.5 | AES-GCM. About a third is the cipher, and the rest the way to it | 3.2 |
| Making inventories, about one for each fresh read in the cluster | 1.6 | `recvfrom` | 1.7 |
| The hub's own units | 1.6 | Parity | 0.6 |
| Reviews of flow control | 1.5 | Decoding | 0.6 |
| Runs that wait beyond a gap | 0.6 | Reviews of the links | 0.5 |
| Receipts and inventories that come in | 1.2 | All else, of which no method has 0.3 | 5.1 |
| All else | 4.0 | | |

The machine spends about 50 µs more outside the hub, in the tunnel that carries its packets. So 1% of the packets is worth as much as 4% of the loop.

## So are the packets

Sixty simulated hubs, for each hub and second. A private probe sorted them as they left.

| | Packets | What would save some |
|---|---|---|
| Full, to hubs | 10,212 | Heads with no root: 2% of all. A run beyond a gap needs its root |
| Ends of bundles | 2,044 | Longer waits |
| Receipts, inventories and resends by themselves | 1,057 | Waiting for a bundle, about 12 ms |
| Parity to hubs | 616 | Doing without, for [10 ms at p99](counting-packets.md) |
| Bare acknowledgments | 199 | |
| To units | 824 | Longer batches |
| **All** | **14,954** | The messages would fill 11,500 |

Every row that can shrink pays in delay. Parity is also nearly all of the 6% that a hub reports as resent at 1% loss.

## A simulator with the machines' noise

A private build gave each simulated hub a share of stolen time, from 1 to 30% with a median of 3, in stalls of 8 ms on average. Each packet also passed a thread that took 26 µs each way, as the tunnel does.
We chose those figures once, and did not fit them.

| | Sixty machines | With noise | Without |
|---|---|---|---|
| Queued to accepted; accepted to saved, p50 in ms | 89; 153 | 93; 150 | 75; 112 |
| Acknowledgment | 255/490 | 248/380 | 190/250 |
| The downlink's queue, ms | 4.7 | 5.0 | 2.3 |

It matches the median and not the tail, since it has no readers, index or compilers on the slow machines. Its threads stall each time that they wake, so the tunnel stalls far more than its share. The match may be partly luck.

The twentieth receipt, which saves a bundle, took these ms there. The wire is 42 each way.

| It came | Share of records | To the signer | To its loop | Commit and signing | Back | To the origin's loop |
|---|---|---|---|---|---|---|
| First-hand | 70% | 64 | 3 | 16 | 59 | 3 |
| By a relay | 30% | 126 | 2 | 15 | 58 | 6 |

So 39 ms are spent between two sockets, and 6 in the hand-overs to the loop. Merging threads could gain only the latter.

## What was tried

One run each, with that noise. The acknowledgment is the mean of four seconds' figures.

| | Acknowledgment, ms | Packets | Kept |
|---|---|---|---|
| As it was | 249/374 | 14,928 | |
| 37 signers, not 27 | 246/369 | 15,458 | No. The delay is common to all of an origin's paths, so a larger choice gains little |
| Copies that save in one hop give way a third as readily to the uplink's queue, and half as readily to lag | 249/376 | 14,977 | No. One-hop bundles rose from 75 to 83% of the bytes, and queued for longer |

Both were one constant in a private build, so they have no commits.

## Kept: a lag that all share is no reason for relays

A hub counted its whole lag against the copies that it sends itself. When all hubs lag, as they do for their first half minute, they all turned to relays that lagged as much. That costs every save a hop, and saves no packet.
On sixty machines accepted to saved took 235 ms in seconds 20 to 22. Only lag beyond the usual relay's counts now.

Sixty cold hubs of three cores in the simulator, with no noise, reach the peak in 5 s and run for 12:

| Seed | Acknowledgment before; after | Report-to-proof before; after |
|---|---|---|
| 70113 | 338/626; 304/566 | 389/902; 371/866 |
| 921 | 314/630; 299/590 | 372/844; 360/883 |
| 922 | 345/659; 315/677 | 386/937; 380/962 |

The median acknowledgment gains 15 to 34 ms. **The p99 of report-to-proof gains nothing,** and was a little worse in two seeds of three. The last two were played on a later build.
In the first, the bytes saved in two hops fell from 80 to 54%, from second 8.

The next run on sixty machines had this change among others, and other hosts. Accepted to saved took 161 ms in second 20, and 132 at the steady peak, where it had taken 154.

## Kept: small cuts

Hubs no longer work out the weighted parity sum, which only units' links use. A hash compares its words directly, and three streams and iterators left the path of a bundle.

By the profile those were about 0.6 µs a record. **They were not timed:** the host took 30% of our cores, and one hub among stand-ins could not keep up with even 8,000 records a second.

## What stands in the way

- **40 µs is missed.** The loop and the packets alone are 36, and the table shows nothing in them above 1 µs that is not a hash, a signature, the cipher or a system call.
- **The tail belongs to the slowest machines.** The three hubs that lagged by 30 to 50 ms had already given up relaying and most receipts, and two of them sent 1,300 packets a second. Their loops ran 35 to 47% of the time,
  while their threads waited for a core for 2.6 to 3.0 s in each second.
- **The busiest hubs cannot save in one hop.** A unit reaches three neighbouring hubs, so the first three share about a quarter of the records. Twenty-three copies of a third of that fill 300 Mbit/s.

| Not built | Why |
|---|---|
| AES-GCM with no Java provider in between | It would save up to 2 µs, but Corretto's library exports only its JNI functions |
| `sendmmsg` and `recvmmsg` | About 2 µs by arithmetic, for a second socket layer. [On real machines](cpu-at-peak.md) it saved less |
| Reviewing inventories every 100 ms | 0.15 µs by the profile, and it moves timers |
| Fewer reports from thin hubs | In `two-provinces.json` control takes 40% of a thin uplink, but the hubs that fell behind first were the wide ones, for lack of CPU |

## Wrong guesses

- That the noise model would show which rule to change. It has three quarters of the bytes saved in one hop, and neither trial moved it. We have no count of that share on real machines.
- That timers and hand-overs would be worth shrinking once CPU was cut.
