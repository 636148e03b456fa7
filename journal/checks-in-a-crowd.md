# Signature checks in a crowd

## The problem

A hub should take 35 µs for a record with 10,000 active units, and took 72. On sixty machines, at 8a1e279f, `crowd.json` took 88, and its slowest proofs were at hubs that had fallen behind.
These are ms of CPU in a second at one ordinary hub there, without the link emulator.

| Head checks | The protocol's thread | Packets | Index | Answers | Collector | Compilers | Prover | Commits | Sampling | Units |
|---|---|---|---|---|---|---|---|---|---|---|
| 450 | 437 | 237 | 134 | 126 | 92 | 83 | 76 | 52 | 51 | 39 |

Below the first the profile is flat. Inventories are 64 to sign and send, and 15 to read. `ReceiptSigner.retry` is 21, of which a third is signing. No other timer is over 18.

## The floor

No forged record may lie under a frontier that a hub signs or calls complete, with any number of liars. So each fresh read needs one check of each log that has grown since the last.
A model with the file's rates, and a fresh read each second at random, gives these.

| Longest time between rounds | 0.68 s, as it was | 1.2 s | 1.5 s | 2 s | None |
|---|---|---|---|---|---|
| Checks a second | 8,300 | 6,900 | 6,400 | 5,900 | 5,200 |
| Logs in the largest round | 5,300 | 7,000 | 7,600 | 8,300 | All |

Each read adds about 1,400 for what its witnesses list later. The library takes 29 µs on an idle core, and about 48 on busy machines. So checks alone are 9 to 14 µs a record, and **35 µs is out of reach** while the peak of 900 units takes over 25.

| A cheaper check | Verdict |
|---|---|
| Batches, or a table for each key, from a library | We found none in Maven Central's or Debian's lists for Java. Corretto has no later release there. Our own were [built](signature-tables.md) [twice](signatures-in-lanes.md), and taken out |
| A tag from the unit for each hub | 480 bytes for each run, and a stolen unit could make a hub's proofs invalid with a good tag and a bad signature |
| One-time signatures under a checked head | By arithmetic 13 µs of hashes and 700 bytes |
| Units gather for longer | The quietest write once in two seconds, so they have nothing to gather |

## What changed

1. **Rounds for which nobody waits are up to 1.5 s apart,** once over 3,750 logs have grown. They had been 0.68 s apart, when half of the bound on unchecked runs was reached. That is now seven eighths.
   We first raised the bound itself, but a test holds it, since it is what a liar can make a hub check in vain. A longer period would also push records out of the store's memory before the index reads them.
2. **A hub that is behind pulls longer runs.** On sixty machines one that had stopped its pushes spent 500 to 1,100 ms a second on checks, where it had spent 350, and stored half as much.
   That is about one check for each record. We read the cause from the code: each new inventory offers one more record of thousands of logs, and the hub asked for each at once. The answers then waited for the checking threads,
   whose queue no window sees. Now, while over 512 logs await answers, less than 16 kB more of a log waits for its last answer.
3. A heartbeat that comes within 4 s of a unit's last head is not checked. Such checks were 20 ms a second on the protocol's thread. The gain was not measured.

Each pair below ran in turn on a quiet AMD EPYC of 32 cores, with the first two changes switched off and on in one build. They are seconds 24 to 48 of `muster scenario one-hub` on `crowd.json`, with only its proofs and queries.

| A hub on four cores, which pulls next to nothing | Before | After |
|---|---|---|
| Head checks, µs a record | 21.0, 21.6, 19.7 | 16.4, 15.9, 15.9 |
| All | 85.0, 79.3, 77.6 | 77.5, 74.2, 73.0 |
| Fresh reads, p50/p99 ms | 232/410, 212/275, 198/346 | 296/400, 266/411, 257/311 |

**The price is 55 ms of a fresh read's median,** since its round is larger. A save takes longer than that read on sixty machines, where cores are what is short. A third checking thread might win it back, and was not measured.

| A much read hub, stopped for 3 s, that then shares two cores with a spinning program | Before | After |
|---|---|---|
| Thousands of records stored a second, of about 18 made | 19.9, 20.5, 16.4 | 21.1, 21.2, 20.9 |
| Decoding and checking pulls, µs a record | 7.8, 15.2, 24.3 | 11.7, 9.4, 13.4 |
| Fresh reads, p50/p99 s | 11.3/25.9, 6.2/9.5, 8.6/20.8 | 5.2/18.3, 2.0/6.8, 6.5/18.8 |

Both changes act there, and the ranges overlap. Such a hub still proves in seconds.

## The longer rounds are taken out

They let a plain read lack seven seconds of records, where the manual had promised six. Sharing a large proof for 4.25 s in place of 5 would have kept both, so we raced them again where they should do most good:
at [a hub with 900 units and 1.9 cores](timers-at-a-hub-that-lags.md#the-instrument), in turn in one build. For that race the period was 1 ms for each log up to either limit.

| | Up to 1.5 s apart | Up to 0.75 s |
|---|---|---|
| Head checks, µs a record | 13.5, 12.2 | 16.3, 15.8 |
| All | 94.2, 89.9 | 93.0, 92.3 |
| Fresh reads, p50/p99 ms | 526/914, 450/670 | 502/772, 412/875 |

They save 3 µs of 93, which the whole did not show, and cost 30 ms here and 55 above. They also left an eighth of the bound on unchecked runs for what arrives during a round, past which the protocol's thread checks heads itself.
So they do not earn their cost. The period is again one rule, 1 ms for each log from 250 to 750 ms. They were in 40550cbb.

## They are back, with a third thread

In `two-provinces.json` on sixty machines, checks were 22 of a hub's 110 µs a record, and the machines were full. A hub there gets one fresh read in 2 s, which is half of what the races above had.
So we raced the longer rounds again: one real hub among stand-ins, seconds 30 to 60 of that file, on a quiet AMD EPYC. The four variants ran side by side, six times, with new seeds.

| A hub on four cores: the mean, and the range | Head checks, µs a record | All | Median fresh read, ms | To a receipt, p50 ms |
|---|---|---|---|---|
| Up to 0.75 s apart | 23.9 (23.7 to 24.0) | 78.8 (76.4 to 81.6) | 233 (205 to 255) | 16.5 |
| **Up to 1.5 s** (20855de0) | 18.6 (17.3 to 20.1) | 73.1 (67.9 to 76.3) | 269 (235 to 301) | 16.0 |
| That, and a second draft of the proof after the round (8d368213) | 18.9 (18.4 to 19.5) | 74.1 (71.4 to 76.3) | 288 (264 to 309) | 16.3 |
| Both, and **three checking threads** | 19.3 (18.2 to 19.9) | 74.4 (70.1 to 78.1) | 231 (220 to 255) | 17.5 |

The longer rounds save 7% of the hub, and at least 5% in every run, and the third thread wins back what they cost the median. The second draft gained nothing, and was taken out. A run has only about 15 fresh reads,
and the slowest of them took 420 ms on average in the last row, where it took 347 in the first.

The third thread now takes only rounds of 2,000 heads or more, so the peak of 900 units is as it was. The race had it for all rounds. A large proof is shared for 4.25 s, which keeps plain reads within six.

**A hub with two cores pays for it.** It has one checking thread. In three pairs with 220 queries a second, it took 86, 81 and 79 µs for 90, 83 and 83. Its median fresh read took 784, 742 and 607 ms, for 817, 477 and 401.

| Not kept | Why |
|---|---|
| Rounds 2 s apart, with only the busiest logs checked in between | By a model, 7,000 checks a second. Whole rounds at the bound take 7,400, and those 0.75 s apart 9,300 |
| Rounds 3 s apart, with a higher bound on unchecked runs | 5,400 in that model. But a liar could stall the protocol's thread twice as long, and plain reads would have to ask for a round |
| Aiming at a fresh read only once nearly all its records are here | We guessed that a hub that lags checks each log again as it grows. On sixty machines such hubs checked less than others, and in the timed simulator the rule saved 0.4% of the checks |

## What is left

- Memory is 1.7 to 1.8 GB on sixty machines, against 1.5. After 40 s among stand-ins, 260 MB of the heap were live. The rest is room that keeps collections apart, so a smaller heap would cost CPU.
- Each inventory that a hub keeps has 22 kB of sizes of its own, since every block changes. That was 25 MB of the live heap, and is probably most of what collections copy.
- The longer runs have no test. The timed simulator never fell into short ones, with four donors and processors 2 to 5 times slower.

## Wrong guesses

- That stand-ins on four busy cores would show any of this. Their own process froze for seconds at a time, and every figure of a wait was noise.
- That some timer still walked every unit. We added up the protocol's timers over four hubs, and found a dozen of 3 to 18 ms a second.

## The evidence, at full size

With 60 hubs and 10,000 of 15,000 units written, one run of `bench/decisions/run` gave a decision of 32.8 kB, and a short proof of 27.9 kB that a warm checker took 7.0 ms for. A new JVM took 381 ms.
Filling a week for `bench/audit/run` was stopped after 270 s, at 3,585 decisions of 5,000. Their audit took 30.7 s, which in proportion is 43 s for all.
