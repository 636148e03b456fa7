# Checking heads after signing for them

## The problem

Ed25519 checks of heads took a quarter of a hub's CPU at peak. [Leeway](checking-fewer-heads.md) won back 6%, since
the hubs whose receipts count still checked every head. That entry also lists six ways in which signing first and
checking later could lose a saved record, and stops there. This one removes them.

## The rules

1. **A receipt covers a head's bytes.** A manifest lists each run's whole head. A hub signs for it if those very
   bytes are synced, or if a checked head covers them. The unit is told only the head's time, and signs it again to get
   the leaf. Ed25519 is deterministic, so a unit cannot count a receipt for anything but a valid head. An ask is
   still a bare entry, and is answered only from checked records.
2. **Only one thing may happen to a log with unchecked runs:** another run, with its own head, is added at its end.
   A pull, a fork, a repeat, a file or the unit itself has the log checked first. Runs are never joined unchecked.
3. **Unchecked runs show in receipts and inventories, and nowhere else.** `Ledger` keeps each log's last checked
   snapshot, and that is what holdings, donors, proofs, the index, coding, recovery and the hand-over get.
4. **A bad head cuts the log back to its newest valid head,** not to the last one checked, in one write.
5. **A start believes no seal.** If one is bad, it reads the segments backwards for the newest valid one. A log takes
   unchecked runs only within a minute of a checked append, so that search ends soon.
6. **After a bad head, a hub checks first for ten minutes.**

A round checks each log's newest head. Rounds are 250 ms apart at 10,000 records a second or more, closer below that,
and 5 ms apart while a fresh read waits. [flat-path.md](flat-path.md) has since made them fewer.

| Hazard | What removes it |
|---|---|
| A join drops a head that was signed for | Rule 2. Joining remains only for bundles that are checked first |
| A checkpoint keeps one seal | Rule 5. Every head was in the segments already; nothing read them |
| Cutting back is two writes | A new write, `Rewind`, which holds the seal |
| Inventories could shrink | They lose only what no valid head covers, which no unit counted. Peers then get a whole report |
| Readers take seals as checked | Rule 3. The store also no longer remembers a head for proofs until it is told that it passed |
| Any relay can spoil a head unnamed | Not removed. It costs about what checking every head did: see the race |

## Options

| Option | Verdict |
|---|---|
| Keep unchecked runs in a log of their own, and join them to the store when checked | The cleanest, and not built. Each record is written twice, and the new file needs its own rules for torn and rotten ends |
| Write the seal that each unchecked run replaces into a note | No change to the store, but by arithmetic 50 bytes of disk a record, always, for a case that needs a liar and a power cut within 250 ms |
| Treat a bad seal at a start as a lost disk | One liar and one power cut would then make every hub lost |
| Have units add a MAC for each hub | Relays pass one copy to all, so each head would grow by 60 tags. A stolen unit could still vouch for a bad signature |
| Let `b + 1` hubs vouch for a head | The hubs that sign would wait a hop |
| Check in batches; tables for each key; another library | See [signature-tables.md](signature-tables.md) and [cpu-at-peak.md](cpu-at-peak.md). Nothing has changed |
| Fewer checks of receipts and inventories | Hubs already check a receipt only when it was relayed or doubted, and an inventory only when it is used |
| **Ordinary appends, a checked snapshot, and a search at a start** | Chosen. With no liar, the disk gets the same writes as if every head were checked |

## The model

`LazyCheckModel` was written first. It has one honest hub and one log, and lets anybody send anything, so it covers any
number of liars. Writes reach the disk one at a time, checks finish late, checkpoints and power cuts come between any
two steps, and damaged records may be given up. In every state the hub must list all that the unit may have counted,
have it on disk under a valid head, and show readers only valid heads. Quorums do the rest, as before.

With six records and four unsynced writes it has 1,505,766 states, and none fails. The test runs four and four: 23,324 states.
Taking away any one of twelve rules gives a counterexample of at most eight steps. They include both of those that were
known for the naive rule, and the hazards above that can lose a record. Two are new:

- **A check can finish before its run is synced.** Dropping the tail then would stop listing an earlier run, which is synced and signed for.
- **Giving up damaged records leaves a seal that is in no append.** A start could not find it, so such a log takes a checked run first.

The model has no forks and no rot in a batch's table. A fork needs a checked log, by rule 2. If the search meets a table that it
cannot read, the hub marks itself lost before it cuts.

## What the model could not show

These came from reading the code that uses inventories and the roster.

- **Made-up records came back 30 s later.** A read is provisional if `b + 1` hubs listed more than this hub holds both `max_age` ago and now.
  The first was true of records long since cut off, and the second is always true under load. Now every inventory in between must list more.
- **The roster can move to a branch without the unit** while its runs wait. No key would have meant a bad head, and a cut. The key now stays with the runs.
- **Runs kept beyond a gap are let go once the log has them.** So a log with any takes nothing unchecked.
- **The prover took the disk's mark for the identity of the holdings.** They now change without a sync, and have a counter.

## The liars

The lie `bad_heads` spoils signatures as origin, relay and donor, adds made-up records after true ones, and hands its units the receipts for
all of that. The fault simulator also slows checks by up to 2 s, and makes a checkpoint or cuts the power just after a bad head is
stored. It counts a record as synced only under a valid head, and checks every seal that is published, served or kept for proofs.

Seeds 1 to 3,900 pass: the last 900 at 45da41f3, and the rest on builds just before it. In them hubs stored 3,934 bad heads and cut a log back 3,280 times, and 630 starts found a bad seal.
The first 120 seeds, without the aimed power cuts, had no such start at all.

Six real hubs with such a liar, and a power cut of the other five just after it began, saved all 62,770 records with no violation, and named only the liar.

Ten rules were then broken in the real code, one at a time, and `UncheckedRunsTest` or `BadHeadsTest` fails for each. The test of made-up
records at first passed without its fix: a pull made the hubs check, and cut them off before an inventory had listed them for long.

## The race

Leeway is 9541bfd, and lazy checks are that commit with the change of 174e23ef alone.

**In the timed simulator:** `peak.json` with 60 hubs, cut to 20 s with a ramp of 10 s, and no samples or kill. CPU is for seconds 13 to 19
(16 to 19 with the liar, who starts at 13). Latencies are for the whole run. One run for each row.

| | CPU, µs a record | Heads checked a second | Report-to-proof, ms | Acknowledgment | Proof, kB |
|---|---|---|---|---|---|
| Leeway | 67.0 | | 248 / 412 | 235 / 415 | 272 |
| **Lazy checks** | 60.4 | 4,125 | 247 / 415 | 227 / 383 | 264 |
| Lazy checks, and one liar | 72.4 | 9,283 | 251 / 470 | 230 / 398 | 265 |

The small `longer-path` scenario did not move: over twelve seeds its median p99 was 1,192 ms with leeway and 1,187 now.
With the liar every read was still complete, and the slowest proof took 1.2 s. Its cost includes a second copy of each bundle that it heard first-hand.

**On real processes:** ten hubs, 450 units, 10,000 records a second, one fresh read a second at each hub, the links of `peak.json`, and
`--crashes 1 --liars 0`, on a 32-core AMD EPYC that ran nothing else. CPU is by thread, over 12 s at the full rate. Three runs of each, in turn; the median, and the range.

| µs a record | Leeway | Lazy checks |
|---|---|---|
| `head-check` | 24.6 (24.5 to 24.7) | 11.1 (11.1 to 11.8) |
| `node`, which now hashes peers' records | 18.0 (17.1 to 19.2) | 20.4 (19.4 to 22.2) |
| All threads but the compilers and the link emulator | 81.6 (81.5 to 89.3) | 72.0 (68.2 to 76.4) |
| Report-to-proof p50, ms | 216 (213 to 221) | 214 (212 to 216) |
| Acknowledgment p99, ms | 322 (320 to 366) | 305 (279 to 310) |

**Lazy checks win by 7 µs a record in the simulator and 10 on real processes, or 10 to 12%.** Leeway is removed.

## The roofline

At 43 µs a check, 4,125 a second are 8.9 µs a record. Checking all 8,400 took 18, and one check of each log a second would take 2.
The roofline's 5.5 assumed that period and few fresh reads. In `peak.json` a fresh read waits at each hub for about a fifth of the time,
and all heads are checked meanwhile. By arithmetic, rounds 500 ms apart would save 1.5 µs more, and not hurrying for a read's first round trip 0.6.
Neither was built: the first makes ordinary reads staler, and the second risks the headline figure. The whole hub is still far from 38 µs.

While no fresh read waits, the number of checks no longer depends on how often bundles leave. So those waits are now cheaper to shorten.

## What it costs

- Ordinary reads are up to 250 ms older at peak. With leeway that held for half the records.
- A start checks one head for each log, on one thread. Those checks alone took 162 ms of CPU for 900 keys, and 1.5 s for 10,000.
- A unit signs once more for each acknowledgment, beside its `W` checks.
- A hub with no direct link to an origin gets heads in place of entries: 72 bytes more for each run.
- Hubs must still be sized to check every head, since one liar, or fresh reads with no pause, can make them.
