# Where a hub's CPU goes at peak

## The problem

Sixty hubs on real machines took 73 to 78 µs a record against a target of 45, and 1,046 MB against 1,000.
Their machines had 2.8 to 3.4 of four cores busy, and the protocol's and the datagrams' threads waited for a
core as long as they ran. So CPU also sets the tail. **The memory target is now met, and the CPU target is
not:** a 233 s run with most of these changes, and others, had 861 MB and 75 µs.

A sampling profile of an ordinary hub at peak, with kernel stacks, part-way through this work:

| Share of the process | % |
|---|---|
| Ed25519 checks of 9,500 heads a second | 26 |
| The protocol's loop: splicing 4, receipts 3, inventories 2, and nothing else over 1.5 | 18 |
| Datagrams: system calls 6, the cipher 2.6, waking threads 1.8 | 16 |
| Sampling, nearly all of it coding on demand | 8 |
| Commits, half of it the kernel getting fresh pages for its cache | 7 |
| The index | 6 |
| Proofs and queries | 6 |
| Collector and compilers | 4 |

Head checks alone are about 20 µs a record there. What is left is flat.

## What was kept

Local figures are from a shared 32-core machine at a load average of 30 to 110. Hubs of one cluster ran
different builds or flags at the same time, since two runs of one build differed by more than most changes.
Each comparison is one run, at 7,000 to 16,000 records a second, and a hub's total includes its link emulator.

| Change | Evidence |
|---|---|
| A stripe is read in parts | Its two 4 MB arrays each began a collection once the heap was half full: bursts of eight pauses a second on real machines. With 12 local hubs, 4 of 86 collections still began with a large array |
| `XorKernel` works on words, and only on as many as a cell has | 20 to 60 shards: 150 to 440 MB/s. A column's code: 3.5 to 1.1 ms. The Vector kernel does about 950 MB/s. We think that the scalar ends of each vectorized loop were the cost |
| A column that a sample has had computed is stored at once | See below |
| Only circuits with news or a due timer are polled, and a round's messages are handed on together | The thread took 0.26 core for 0.33, with 300 units on each of three hubs. With 12 hubs, and on real machines, **no gain could be seen** |
| zstd is not tried on bytes that look random | It was 0.8% of a hub. The test has no state, so one blob does not stop the next report from shrinking. It misses a random blob that a frame repeats |
| RocksDB compacts at low priority | It took half a core in bursts. Not measured apart |
| A heap of 576 MB, down from 640, and a trim of the C heap | The live set is about 125 MB at three or twelve hubs. The trim gave back 10 to 20 MB |
| Marking unloads no classes | Its last pause was 11 ms with unloading and 1 to 3.5 without, from three samples in all; on real machines it had been 22 to 29 |

**Sampling.** At peak the background budget never has anything left, so no column was ever stored. Each of ten
samples a second made all 60 hubs read and code a stripe, and throw the result away. It was also always a log's
first stripe, since a survey starts where the stored columns end. A model of `peak.json` has each hub coding
20.5 MB/s that way, and 10.7 MB/s if it keeps the results. A small cluster cannot check this, since its
columns are as large as its stripes.

## What did not pay

| Tried | Result |
|---|---|
| `sendmmsg`, and UDP segmentation offload | A C probe at 14,000 packets a second. On loopback, sending took 6.4% of a core plainly, 6.6 batched and 2.5 segmented. On real machines either saved 0.01 to 0.03 core, and the machine's load stayed the same. The cost is in the kernel's work for each packet, and not in the call |
| Another Ed25519 | Corretto 2.5.0 is the newest, and took 35 to 42 µs here; libsodium 1.0.18 took 48 to 54. Of the library's time, 97% is curve arithmetic. Decoding the key again for each check is 8%, and no public call avoids it |
| Corretto's AES-GCM for datagrams | Sealing and opening a full packet: 1.0 to 1.2 µs, against 1.2 to 1.4. Hubs use it anyway, for the sake of catch-ups |
| The JVM's usual inlining, from 20 to 170 s after a start | Compilers 0.25 core against 0.07, and the other threads 0.06 better together |
| Still less inlining; or higher thresholds for C2 | Compilers 0.01 core less, and no gain in all |
| The one-core flags on four cores | 1.37 cores against 1.18 |
| `AOTCompileEagerly`, with 30 s idle before the load | 3.5 s more CPU while idle, and the first 3 s of load cost the same. The archive's profiles do pay: the loop took 0.25 core, and 0.35 without them |
| Rounds of 3 ms in the datagram thread, for 1.5 | 1.55 cores against 1.60. By arithmetic it adds about 5 ms to a report's seven crossings of that thread, and latency comes first |
| Regions of 2 MB; promoting after one collection | The same pauses |
| Touching the heap at start; a short scheduler slice for the loop and the datagrams | On half the hubs of a real run, no clear gain in the tail |

We expected system calls, the cipher and copies to be the waste. But better code hardly matters here, as the
inlining race shows. Threads wake hundreds of times a second and walk 900 logs, and the samples fall on first
touches of objects, so they seem to be waiting for memory. The machines have no counters to confirm that.

## What is left

We know of no way to 45 µs. The largest step left is fewer checks. A hub that is not asked for a receipt, and at which no fresh read waits, could let
bundles gather for 100 ms and check each unit's newest head. By arithmetic, asking a third of the hubs for
receipts would then save about a quarter of the checks and of the splicing, or 6 µs. It was not built: it
makes inventories and ordinary reads staler, and pulls would have to know what is only being held.
