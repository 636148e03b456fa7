# Muster beside its peers

## The problem

The design set its targets from single, short runs of BookKeeper, Kafka and Hypercore, made before Muster
existed. A comparison means something only if all four get the same work on the same machine, and if each
peer is set up as well as we can manage. [bench/README.md](../bench/README.md) has the method, and
[Past measurements](past-measurements.md#beside-other-systems) the figures. This is how we got there.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who drives Muster | The peers' load generator, or `muster scenario run` | The scenario runner. It already plays real units, checks every proof and audits the hubs, and BookKeeper's RocksDB is two major versions from ours. The cost: the two generators draw the same distribution, not the same records. |
| Cores | One pinned core for each server, or all shared | Shared. Writers' needs differ widely between the systems, so any split would favour one. |
| The peers' clients | 900, as in the field, or a few shared | Eight shared, as their own benchmarks use a few. This favours them, Kafka most. 900 clients were not tried. |
| Warm-up | Judge the whole run, or its last 20 s | The last 20 s, or we would be comparing JIT compilers. `report.json` gained `steady` for this. |
| Hypercore's acknowledgment | Its own `range` messages, or each replica tells the generator | The second. By its source, a replica tells a peer that already has the blocks only once it is level, which a busy log may seldom be. |

## Setting the peers up

Single runs, 15 replicas unless noted. Those marked * had 10 s of warm-up and 12 s of load.

| Peer | Tried | Result |
|---|---|---|
| Kafka, 20,000/s* | 5 requests in flight, its default | p50 228 ms, p99 281 ms |
| | 1 in flight | p50 78 ms, p99 150 ms. Kept. |
| BookKeeper | A 512 MB write cache, and a checkpoint every 10 s | p99 262 ms at 20,000/s, and 4.7 s at 60,000 |
| | 3 GB, and every 60 s | 32 ms and 209 ms. Kept, though it puts off work that a longer run would have to do. |
| Hypercore, live | 20 ms linger, one replica, 4,000/s | 409 µs of CPU a record: its cost is for each block, and the profile is flat |
| | 700 ms linger, 40,000/s* | 30 µs, and held, though not in a full run. So a rate is now tried with three lingers. |
| Hypercore, catch-up, 512 records a block | One process, and four on the same four cores | 13.4 s and 7.6 s for 4 million records |
| | Its default of 16 to 512 blocks in flight, and 256 to 1,024 | 8.6 s and 7.6 s |

The design had Hypercore at 10,000 records a second live and 230,000 catching up. Both were too low: it
can be given a longer linger, larger blocks and more processes.

Our first Hypercore catch-up on a quiet machine gave no result in 100 s. The replica reported a length
only after a `download` event, which we suspect can come before the length grows. It polls now, and has
finished every run on a quiet machine since.

One Kafka run at 120,000 a second failed its read-back, with 104,351 records missing. We blame our reader:
it stopped at a total count, which partitions that were still growing could use up. It now follows each
partition to its own end. The next run at that rate read everything back, but was not overloaded.

## What stopped Muster at 60,000 records a second

The first quiet run at 60,000 did not just lag: p50 was 10 s. On a RAM disk it did the same, and for some
seconds saved almost nothing while the hubs' loops were a quarter busy.

The wrong guess was the [old fault](overload.md), lag taken for a full uplink. A log of each hub's uplink
showed no congestion at all. It showed that hubs on loopback were relaying, up to half of their bytes.
Hubs that are short of CPU linger for up to 400 ms; the burst that follows overdraws a budget that holds
60 ms; and a hub that cannot afford a copy for each peer asks others to relay. That takes more CPU. Send
queues then overflow, dropped bundles leave gaps, and nothing behind a gap is saved until it is pulled.

Near hubs now send directly until a queue has shown that the link is thin. On a shared machine with a RAM
disk, one run each:

| | Rate | p99 report-to-proof | Frames dropped |
|---|---|---|---|
| Relaying | 60,000 | Never; 43% of the records saved | About 1,700 |
| Direct | 60,000 | 1.2 s | 12 |
| Direct, with send queues of 8 MiB and not 2 | 80,000 | 12.8 s | About 1,000 |

The larger queue was not kept. On the quiet machine, with its real disk, Muster still misses 50,000; we
did not profile it there. In the run that held, each hub took 1.0 core: 0.27 in its loop, 0.20 for hashes
and heads, about 0.12 in the compiler, 0.10 on units' sockets and 0.09 for the index. The 900 units took 7
cores, 2.8 of them in the kernel. So we take Muster's limit to be the machine's CPU, and the peers' its
disk: they leave cores idle at the rates that they miss.

Past that limit there is still a cliff. A dropped bundle costs far more than it saves, so a cluster that
is a little over its rate does not lag a little. Pausing units when send queues fill, before any frame is
dropped, is what we [tried next](pushing-back.md).

## Lossy links

We did not know which peer would be the stronger, so we ran both. Kafka's followers pull, and `acks=all`
waits for all 59 of them, so its median was a second at any rate. BookKeeper's writer sends to all 60
bookies at once and waits for the quickest 21, so loss does not touch it, and one round trip is all that
it needs. Muster's records go through a hub, which takes two. It cannot match that latency.

BookKeeper pays on the writer's uplink, 60 times each byte. We left the writers uncapped, which no field
unit is. With the 20 Mbit/s of `peak.json`, the busiest writer could send 60 records a second, and it
makes 6.5% of all records, so BookKeeper would stop near 900 a second. That is arithmetic, not a run. Not
tried: a broker at each hub that writes for its units, as Pulsar would, and Kafka without each writer's
order.

## The races for 0.4

[The manual](figures-before-0.5.md#beside-bookkeeper-and-hypercore) has the commands. Each of three rounds ran Hypercore, BookKeeper and then Muster at `1f1c964d`, on a virtual
machine that ran nothing else. That build lacks the release's last changes, such as those to [the planning of pulls](planning-pulls.md). Every run passed its read-back or audit.

Pairs are p50 / p99 in ms. CPU is a server's for each record offered, so it is too low where a rate was not held.

| System, records a second | First | Second | Third | CPU, µs |
|---|---|---|---|---|
| Muster, 40,000: acknowledgment | 373 / 1,770 | 351 / 1,235 | 334 / 869 | 23.7 to 24.2 |
| Its report-to-proof | 380 / 1,549 | 355 / 1,172 | 352 / 881 | |
| Muster, 50,000: acknowledgment | 785 / 9,775 | 686 / 9,596 | 633 / 6,286 | 20.1 to 21.0 |
| Its report-to-proof | 787 / 10,692 | 671 / 9,570 | 651 / 6,618 | |
| BookKeeper, 60,000 | 119 / 217 | 114 / 208 | 113 / 208 | 9.9 to 13.6 |
| BookKeeper, 70,000 | 162 / 5,714 | 158 / 4,973 | 155 / 2,206 | 8.3 to 9.0 |
| Muster's catch-up | 7.9 s | 7.6 s | 7.8 s | |
| Hypercore's catch-up | 10.1 s | 6.9 s | 6.6 s | |

The host took 9% of the cores' time in BookKeeper's first run, and under 2% in every other. BookKeeper was tried only with a linger of 200 ms, and might hold 70,000 with a longer one.

**Both targets are missed, and Muster's rate is lower than the 50,000 of 0.2.** We had expected it to hold that. Release 0.2 was not run beside it, and
no profile was taken, so we do not know whether the code or this machine is the cause. BookKeeper also held a step less than
[at its best](past-measurements.md#one-machine-15-replicas). Kafka, and the race over lossy links, were not run again.
