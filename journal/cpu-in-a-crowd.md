# A hub's CPU in a crowd

## The problem

`crowd.json` [collapsed on sixty machines](sixty-machines-after-the-flat-path.md) at 20,000 records a second. A hub got two cores. In the trace of that run its protocol's thread stays near 0.45 core while its lag
grows, so it was held to its share of a full machine. We profiled [one hub among stand-ins](one-hub-among-stand-ins.md) under that file, first with cores to spare and then without.

## The floor

By arithmetic, at 43 µs for a signature's check:

| | µs a record | Why |
|---|---|---|
| Head checks | 11 | A fresh read each second needs the newest head of about 5,000 logs |
| Packets | 5.5 | 22,000 a second, at about 5 µs for the system call and the cipher |
| Commits | 2.7 | 100 pairs of syncs |
| Hashes and one copy | 2.4 | |
| Receipts, and the heads of its own units | 2 | |
| The index, proofs and answers | 3.5 | A guess |
| **Sum** | **27** | 0.6 core at 22,000 a second |

## Must every hub check every log's head?

Checks are the largest part, so we looked again. Nothing here was built.

| Option | Verdict |
|---|---|
| Take a head as valid once `b + 1` hubs vouch for it | It would save most of 0.3 core, and is sound within the fault budget. But [claim 1](../spec/guarantees.md#what-complete-means) holds against any number of liars. With the default `b`, two stolen hubs could put forged records of any unit into every honest hub's answers, and make its proofs invalid. A later check would find that out, and could not take the answers back. No model was needed for that counterexample |
| Check only the heads that a proof or a receipt needs | Done already. A receipt needs none, and a proof needs each log's newest |
| Check in batches | No library that we know of for Java does. Ours would need a test of each signature's subgroup, or a unit and a hub together could pass one that checkers refuse. We [gave up curve arithmetic of our own](signature-tables.md) before |
| Rounds 1.5 s apart, not 0.75 | By arithmetic 18% fewer checks, while the slowest fresh reads wait for 310 ms of them and not 220 |
| Check quiet logs at once, and busy ones late | More checks than now, since even the quietest log often writes twice between reads |

## Why saving fell as the queue grew

With the hub short of cores, four things cost more the further it was behind.

| What | Change | Evidence |
|---|---|---|
| Past 24,576 unchecked runs, the protocol's thread checked the log of each new run. In a crowd a log then has two or three, so that was a check for every few runs | It checks a log only once that has 16 | In two runs that collapsed, that thread took 32 and 38 µs a record, not 20, while the checking threads took less. In one pair with spinning programs on its cores, a bound four times as high gave 18.7 µs for 24.9 |
| A fresh read that had waited three round trips got whole rounds with no pause | They are half its wait apart, and what its witnesses list is still checked at once | By reading. Not measured alone |
| Planning pulls costs peers times lacking logs, every 25 ms | **Not mended.** 620a5849 spaced chores by the hub's lag, and was taken out since `SheddingTest` failed. Lag is measured by how late those same timers fire, so the rule fed on its own input | Chores were a third of that thread in a profile of a hub that was seconds behind. The change was not measured alone |
| Sampling sorted the holders of each lacking log, to see whether it was withheld | It stops at the first holder that gives. Its chores also keep to 0.03 core, unless they would be over 4 s apart | 3.7 µs a record in that profile. The change was not measured alone |

We first raised the bound to 98,304. That lets a liar spoil four times as many runs of one log, so it was dropped. The rule that replaced it keeps at most 15 more for each log. If a hub's checks were that far behind,
and a liar had spoiled every head of 15,000 logs, finding that out would take it ten seconds, once in ten minutes.

## The other changes

| Change | µs a record, in the crowd | How we know |
|---|---|---|
| [Sizes in blocks](sizes-in-blocks.md) | 2.8 less | Two profiles |
| Sampling's chores visit only logs that changed, and a sweep at most 1,024 and those with a full stripe | 2.1 to 0.6 | Medians of the runs below |
| Commits 10 ms apart, not 5 | 5.6 to 3.5 | One pair. It is a twentieth of a core at any rate that keeps the disk busy |
| One buffer for a manifest's leaves | 0.3 less, and about 0.15 kB | Two profiles |
| One buffer in the index, and no text made of names | 3.3 to 3.1; at peak 2.3 to 2.0 | Medians of the runs below |
| The tables' upkeep took each pause between rounds of checks for a quiet hub | 1.9 to under 0.1; at peak 1.1 | One run each |
| A young generation that takes the heap's spare room, promotion after one collection, and regions of 8 MB | 4.5 to 3.8; at peak 0.7 to 0.4 | Medians of the runs below |
| Each inventory is compared with unlisted records once | At most 0.45 | The profile before it |
| [Short time slices](short-time-slices.md) | None | |

**Commits.** The longer spacing costs 4.5 ms of the median acknowledgment in the timed simulator, and nothing that eight seeds could show at p99. We took the CPU, since half of the tail on sixty machines is waiting for a core.
It was not raced there.

**The collector.** About 18 MB survive each collection in a crowd, and four fifths of that survive the next. Promoting at once gained little: 4.3 µs for 4.9. A young generation of 560 MB in a heap of 1,200 gave 1.9, and half the time paused, in one
run. It is not the default, since a hub at peak must stay under 1 GB. An operator can ask for it.

## All together

Seconds 18 to 36 of `muster scenario one-hub FILE --seconds 36 --ramp 12`, with no samples, on four cores of an AMD EPYC that ran only these measurements. The builds took turns three times. The later one also has
changes to packets, proofs and answers, which account for about 2.7 µs in the crowd. Compilers are 4 to 6 µs of each figure.

| | 9c3a2b68 | c485db07 |
|---|---|---|
| `peak.json`, µs a record | 58.5, 61.7, 62.4 | 51.1, 60.4, 54.3 |
| Its kB a record; ms paused in a second | 6.6; 5.3 | 5.7; 3.1 |
| `crowd.json`, µs a record | 81.7, 86.3, 84.3 | 69.9, 81.7, 71.8 |
| Its protocol's thread | 16.8, 17.8, 17.6 | 13.4, 16.1, 13.7 |
| Its kB a record; ms paused in a second | 10.2; 24 | 7.5; 19 |
| The crowd with four spinning programs on those cores: p50/p99 ms to a receipt | 53/305, 217/1,347, 55/941 | 22/149, 89/759, 29/225 |
| Its receipts a second, of 1,560 asked | 1,322, 154, 415 | 1,553, 1,560, 1,559 |

The last row is no gain of the hub's: the earlier stand-ins let a lagging hub excuse itself. It shows that the later hub did more work in the row above.

**Both targets are missed.** The crowd takes 1.44 cores, or 1.35 without compilers, against 1.2. The peak takes 54 µs and 5.7 kB, against 38 and 4.

| Of the median run, µs | Head checks | Packets | The protocol's thread | Compilers | Index | Reads and proofs | Commits | Collector |
|---|---|---|---|---|---|---|---|---|
| Peak | 7.5 | 16.4 | 12.4 | 5.6 | 3.3 | 3.3 | 3.0 | 0.4 |
| Crowd | 19.6 | 13.3 | 13.7 | 4.6 | 4.5 | 6.6 | 2.8 | 4.0 |

## What is left

- A pulled run, and a peer's pull, still make the protocol's thread check that log's newest head. So does a log's first run after a minute's silence.
- A survey of all logs still takes the median of each log's listed sizes.
- The scrubber allocates what it reads, which is 0.2 kB a record at peak.
- Stand-ins do not slow down for a hub that lags, so they cannot show what a whole cluster saves in overload.

## Wrong guesses

- *A tiny run is what a crowd's record costs the protocol's thread.* Taking runs was 5.8 µs in the crowd, and 5.2 at peak. The difference was in reports and chores.
- *Head checks need a lower priority.* It [changed nothing](short-time-slices.md) that we could measure.
