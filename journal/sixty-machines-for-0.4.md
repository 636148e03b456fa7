# Sixty machines for 0.4

## The questions

Written before the machines were borrowed.

1. With the costs that [the profiles](profiles-from-sixty-machines.md) showed taken out, does `crowd.json` hold its peak, and what limits it next? Stand-ins and the simulator both misjudged this before.
2. Do `eclipse.json` and `rejoin.json` pass on real processes? The first failed on sixty machines, and has since passed only in the simulator. Their sixty stores need about 40 and 400 GB, which one machine's disk does not have.
3. What is the peak's worst figure in three whole runs, and do all files with sixty hubs pass on the release's code?

The first two are asked while there is time to act on the answers, and again with the third.

## First answers, on e4891d4c

One run of each, with no violation. The raw reports were lost, so these figures are from notes.

**The crowd no longer collapses.** In its first 130 s, 99.92% of reads were `complete`. At the peak, acknowledgments took 416/1,435 ms, where bce50d03 took 2.9/28.7 s.
A record cost a hub 74.5 µs, for 94.9. Report-to-proof was 513 ms at the median, but over 1% of proofs never came in time.
The slowest were at `h12`, whose host took 30% of its CPU, and at the heavily read `h6`, which fell behind the pushes and stayed there.

**`eclipse.json` passes.** But only 93.5% of reads were `complete`, acknowledgments took 276/20,173 ms, and 1,521 of 11,633 samples said `at_risk`.

That leaves a fourth question, again written first. What keeps a heavily read hub behind, and do the six later changes to quotes help or harm? One whole run of the crowd, with profiles, should say.

## What kept hubs behind, on 28f8c44c

No violation, but over 1% of proofs again never came. The 101 slowest were all at two hubs, whose hosts took 43% and 31% of their CPU. The profile of `h6` showed [the planning of pulls](planning-pulls.md) once more.
Acknowledgments at the peak took 454/4,294 ms. We suspected the changes to quotes, but that tail followed the units' machines: five had a p99 under 1 s, and the other five 2.8 to 7.1 s.

## The release, on 1265a47b

[The manual](figures-before-0.5.md#the-peak-and-the-crowd) has the figures. The six files with sixty hubs passed the history checker, apart from the spoiled runs below.

| The crowd | 28f8c44c | First run | Second run |
|---|---|---|---|
| Reads `complete` | 98.65% | 99.73% | 100% |
| Report-to-proof at the peak, ms | 577/never | 372/27,106 | 378/1,555 |
| Acknowledgment there | 454/4,294 | 329/1,099 | 325/704 |
| The generator's lag, p99 ms | 1,107 | 36 | 16 |

The first column is from other machines, and its last row shows that they were worse. So the step is not all the gain of the code.

At the peak, a record took 49 µs from second 20: packets 13.3, the loop 13.1, commits 5.4, sampling 3.5 and head checks 1.4. The busiest unit had 1,324 of the 1,784 slowest acknowledgments, so its path is the next thing to look at.
The largest hub took 1,157 MB, for 930 before its heap could grow. One hub among stand-ins had not shown that.

`blackout.json` had a p99 of 5.9 s, where release 0.2 had 1.1. In `rejoin.json` the hub received 1.41 times what it lacked, where 0.2 had 1.12. Each is one run on different machines, and neither is explained.

## Runs that were spoiled

We started three runs of the peak 400 s apart, each machine beginning the next as soon as its own part had ended. But units ended at second 361, and hubs audited until 373 to 423.
Runs with one seed share their keys and ports, so new units and empty hubs met the hubs of the run before. The second and third runs failed their checks, with nothing saved in time and no read `complete`.
In the second, `u0` began with 385,254 records already saved. Every machine must end a run before any starts the next.

We then started two more, on separate sets of machines. One set had just lost a machine of units, so we stopped that run.
The other had no violation, but report-to-proof was 237 ms/never, acknowledgment 224/48,960 ms, and the largest hub took 1,224 MB. Its slowest records were mostly due in the first minute.
We had allowed 50 s to start the machines, and the command took about 80 s to return. The generator lagged by up to 43 s, and 22,600 fewer reads were due. So hubs probably began cold at the full rate, though we did not check their logs.
Around the kill, others' p99 was 386 ms, against 393 in the first run.
