# What proofs and reads cost in a crowd

## The problem

In [the crowd on sixty machines](the-crowd-on-sixty-machines-again.md), about 0.7 core of each hub did not follow the rate of records, and its readers took up to 0.95 more.

These are profiles of bce50d03 on eight of those machines, three of them heavily read. Each figure is the mean, in cores.

| | At 5,000 records a second | Reaching 22,000 | In the collapse |
|---|---|---|---|
| The hub's head checks | 0.17 | 0.26 | 0.16 |
| Its prover | 0.05 | 0.14 | 0.20 |
| Its answers and HTTP | 0.15 | 0.15 | 0.22 |
| Its compilers and collector | 0.13 | 0.35 | 0.23 |
| Its commits and sampling | 0.09 | 0.09 | 0.08 |
| Its loop | 0.25 | 0.51 | 0.62 |
| Its packets, and the link emulator | 0.26 | 0.29 | 0.20 |
| The readers' checks | 0.17 | 0.38 | 0.37 |
| Their queries | 0.13 | 0.13 | 0.18 |

No timer that walks all units stands out. The fixed part is mostly heads, packets, receipts and commits, whose numbers grow far more slowly than the records, and reads, which do not grow at all.

**Proofs and answers cost more just when hubs are short of CPU.** Witnesses then lie far apart, so nearly every log differs in most of the 41. And a hub that lags named 10,000 logs twice in each `provisional` answer.

## What each change gained

| Change | Gain | What it costs | How we know |
|---|---|---|---|
| Plain reads share a proof for 1 ms for each 700 bytes, up to 5 s, if it is also slow to build | 16 or 17 proofs in 18 s, for 25 to 27. The prover took 1.7 to 1.9 µs a record, for 2.5 to 2.6 | A plain read in a crowd can be 3 s old, and 5 s in an overload, where it was 1 s. Its label has its true age. Fresh reads and proofs of the peak's size are as before | A |
| An answer without its proof lists 100 of over 1,000 lacking logs, and its words name only those shown | About half of the work on requests at a hub that is behind | Such lists are partial. `reasons` still counts all | The profile before it. Not measured after |
| The checker takes all witnesses at each log, and not all logs for each witness | 107 to 66 ms with witnesses up to 1 s apart. 31 to 30 ms with 100 ms | | B |
| Answers from 1 kB are shared, not from 8. Large sums are not sorted | Requests took 7.3 to 8.2 µs a record, for 8.3 to 8.9, with the first row's help | | A |
| A waiting reader no longer has 1,400 inventories tested for bulk in each view | The prover at peak took 1.5 to 1.6 µs a record, for 1.6 to 1.8, which is hardly more than noise | | A |

A is `muster scenario one-hub`, with `--hub 11 --rate 20000` for the crowd, on four otherwise idle cores of an AMD EPYC. The builds took turns three times, and the later had all five changes. The hub's total did not
move beyond its noise: 81 to 85 µs a record, for 83 to 85. B is `ProofBench CROWD` and `LAGGING_CROWD`, the CPU time of a check with no new head, on a busy machine: three pairs of the first, and one of the second.

The lab's readers also made a new client for each query, which was up to a quarter of their work on queries. They now keep one. That is a change of the generator, and no gain of Muster's.

## On sixty machines again

One run of e4891d4c, which also has [signatures in lanes](signatures-in-lanes.md) and cheaper pulls, did not collapse. So this compares two states of the cluster as much as two builds, and six machines with eight.

| Seconds 80 to 98, cores | bce50d03 | e4891d4c |
|---|---|---|
| The prover | 0.20 | 0.08 |
| The hub's requests, without HTTP | 0.18 | 0.15 |
| The readers' checks | 0.37 | 0.14 |
| Their queries | 0.18 | 0.14 |

Proofs for plain reads went from nearly half of the prover's work to 6%. **Two things are still missed.** A check took 116 ms at the median. And `h6`, a heavily read hub whose host took 11% of its CPU, still fell behind and had 17 of the 73 slowest proofs.
A query costs a hub over a millisecond, spread over seeks, folds, the token's file, a signature, JSON and HTTP.

## The peak, confirmations and decisions

| | Measured | Target | How |
|---|---|---|---|
| A one-key query, p50/p99 | 4.4/12 ms with cores to spare; 6.8/39 on sixty machines | p99 15 | A; one run of bce50d03, from second 20 |
| Checking a proof | 23/38 ms; 45/148 | 30/80 | The same, but that whole run. Both are from before signatures in lanes |
| A confirmation, beyond a round trip of 92 ms | 10 ms at the median, 15 at p90, and 32 at worst | 30 | `bench/confirmations`, 80 reads, four hubs at 8,000 records a second on a busy machine. Not run at peak |
| `decide` at a running unit, until saved | Medians of 118 to 142 ms. The first takes 0.5 s | 150 | `bench/decide`, six runs on eight otherwise idle cores |
| `decide` as a command | Medians of 1.42 to 1.52 s, and 1.70 in one disturbed run | 1.2 | The same |

So the tails of queries and checks on sixty machines are mostly waits for a core.

The start-up archive has since learnt `decide` and confirmations, and the command sets up JSON while its unit meets a hub. In six pairs on a busy machine that took the median from 1.18 to 1.12 s, and its CPU from 2.3 to 2.15 s.
That is too little to meet the target on the machine above. Most of the rest is starting things: TLS, the native signature library, the folder's lock and picocli.

**The worst hub at peak is the one that was killed.** In the timed simulator with 24 hubs, the slowest reads were at that hub, for about 3 s after its first proof: up to 708 ms. A shorter outage at e4891d4c gave 410.
The reads that were traced there waited for records, while pushes took over from pulls, and about 15 ms for the prover.

## Tried, or thought through, and not kept

| Idea | Verdict |
|---|---|
| Heads in one random combination, with 64 random subset sums to keep the strict rule on subgroups | Built outside the product. 29 to 39 µs for the library's 78 on a busy machine, and next to no gain under a hub's limits on inlining. Lanes are quicker, and exact for each signature |
| The JDK's base64 for large answers in the client | Slower: 240 to 370 µs for 100 kB, against Jackson's 170 to 250. Sending the answer as bytes would save up to 0.02 core, but needs a new format of reply |
| Pulling at once what a fresh read lacks | Not built. By arithmetic it is about 200 packets for each read, so at 1% loss the pull would mostly need a resend too |
| Witnesses that list only what they gave receipts for | Not built. More hubs sign for a bundle than a proof can leave out |
| Reads at a low priority | Not built. That [made queries take 5 s](what-a-query-waits-for.md) before, and a reader holds a lock that the index needs |

## Wrong guesses

- That stand-ins would show what the checker costs. Their witnesses agree, and there the new order gains nothing. Only the real machines showed it.
- That something walked hubs times units on a timer. The only such work was in each proof.
