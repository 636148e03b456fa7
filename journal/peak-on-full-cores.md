# The peak on full cores

## The problem: it lost to 0.3

66c37c10 took turns with 0.3 under the frozen command of [slow motion](slow-motion.md). Both had 7804b7e3, which stops the lab's readers from fetching proofs twice. The host was busy, so only one run of each is sound.
No run that ended had a violation.

| Run, in order | The host took | Report-to-proof from second 20, ms | From second 0 | µs; kB a record |
|---|---|---|---|---|
| 0.3 | 14%, too much | 539/911 | 427/909 | 83.8; 13.3 |
| **66c37c10** | 2% | **921/2,709** | 346/2,124 | 90.0; 9.5 |
| **0.3** | 2% | **285/550** | 286/695 | 87.5; 13.8 |
| 66c37c10 | 32%, too much | 10,028/29,961 | 4,411/none | 71.8; 6.0 |
| 0.3 | 19%, too much | 936/3,341 | 902/2,777 | 80.9; 12.8 |
| 66c37c10 | Unknown | No report in 300 s | | |

One pair proves little, but it is the second time: [144066ef also had one far worse run in three](sixty-machines-after-the-flat-path.md#the-same-against-03-on-one-machine).

| µs a record, in the two sound runs | 0.3 | 66c37c10 |
|---|---|---|
| The loop | 20.5 | 21.5 |
| Packets | 17.3 | 17.1 |
| Head checks | 11.7 | 6.9 |
| Compilers | 8.1 | 12.6 |
| Commits | 4.0 | 4.5 |
| The prover | 2.0 | 3.2 |

The hubs' cores were 90% and 93% busy. Sixty real hubs do not show the eighth that [one hub among stand-ins](cpu-in-a-crowd.md) gained, and compilers take back what head checks saved.
The timed simulator gives 181/242 ms with ample CPU, so the miss is CPU.

## Eleven switches in two runs

A run of sixty hubs takes three minutes, and two runs differ by more than most options do. But the hubs of one run do the same work in the same seconds.
So each hub got its own half of eleven switches, in a pattern that pairs each switch equally often with each other. A second run gave each hub the opposite half.
We fitted the ratio of each hub's two CPU times to its switches. That cancels both a hub's own load and the state of the host.

The build was bce50d03, at a factor of 4.1, until second 30. Cells are the change in percent. The first column's standard error is 0.5.

| Switch | All CPU, from second 20 | Compilers | The loop | Packets | All CPU, before second 20 | Kept |
|---|---|---|---|---|---|---|
| **The socket rests 3 ms between rounds, not 1.5** | **-5.0** | 0 | -8 | -15 | -4 | Yes |
| Commits 20 ms apart, not 10 | -3.4 | 0 | -5 | -3 | -4 | No: every save would wait 5 ms more |
| No short time slices | -1.0 | -1 | -2 | -4 | -2 | No: they are not the cause, and [gain elsewhere](short-time-slices.md) |
| The heap of 0.3 | +0.1 | -1 | -1 | +1 | -1 | No |
| The parallel collector | -0.6 | 0 | -2 | -3 | 0 | No |
| Optimizing after four times as many calls | +6.1 | +26 | +7 | +3 | -3 | No: the work only moves into the peak |
| No uncommon traps | +3.4 | -4 | +6 | +9 | +2 | No |
| About twice the inlining | +4.1 | +48 | -4 | -7 | +12 | No |
| The quick compiler's usual inlining | -0.6 | 0 | -2 | +1 | 0 | No |
| Five loop optimizations off | -0.8 | -6 | 0 | -1 | -3 | No |
| No speculation on types | -0.8 | +2 | +3 | -5 | -2 | No |

The column for packets is good only to about 4, since the fit for the emulator's thread beside it was spoiled by an outlier.
The last two rows, less the one flag that lengthens pauses, were tried together on one hub for a minute, beside a hub without them. It took a tenth less CPU in the first 20 s, and 8% more from second 30, in that one pair on a busy machine.

Whole clusters, in the order run, one run each:

| | Seconds that cores waited for the host | Cores busy | Report-to-proof from second 20 | From second 0 | µs a record; of that, compilers |
|---|---|---|---|---|---|
| 0.3 | 581, too many | 85% | 645/1,596 | 513/1,154 | 84.1; 12.3 |
| bce50d03 | 136 | 95% | 1,118/3,065 | 719/2,816 | 90.8; 15.3 |
| Mixed switches | 1 | 82% | 207/269 | 210/443 | 79.3; 10.7 |
| The opposite mix | 2 | 87% | 217/294 | | |
| Rests of 3 ms, no short slices | 1 | 79% | 211/271 | 209/321 | 76.7; 6.9 |
| Rests of 3 ms, bundles of 29 ms for 20 | 1 | 79% | 211/286 | 212/367 | 76.6; 7.5 |

The host disturbed the first two, so the step from the second row to the third is not all the switches' doing. Longer bundles saved 2% of the packets and no CPU that we could see.

## Why a few percent decide it

Cold hubs fill the cores from the first second, at a tenth of the peak's rate. Each owes its compilers about 12 s of CPU, and runs slow code until that is paid.
The table has the compilers' thousandths of a core at the mean hub.

| From second | 0 | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 |
|---|---|---|---|---|---|---|---|---|---|---|
| The run that lost | 652 | 622 | 643 | 666 | 622 | 466 | 470 | 364 | 251 | 241 |
| The fifth run | 873 | 822 | 558 | 461 | 303 | 271 | 343 | 132 | 119 | 110 |

Whatever takes CPU during the ramp leaves compiling to be done at the peak, be it the host or the hub's own timers. Records then come late enough to be pulled as well:
the run that lost had eight times the repair traffic, and 15% more packets.

It is mostly first compilations, and not repeats. In one hub's log from second 20 to 45, 779 methods were optimized, and 56 optimized versions were thrown away.

## What was built

| Change | Gain | Cost |
|---|---|---|
| `RoundPace`: the socket rests 3 ms if most peers are 50 ms away and 1 MB/s arrives | The first row above | A packet waits 0.75 ms longer on average. Quiet hubs and near ones keep 1.5 ms |
| A bundle, a commit's receipts or a unit's receipts end that rest | In the timed simulator, sixty hubs at peak acknowledged in 186/251 ms with short rests, 193/259 with long ones, and 186/246 with this. One run each | More rounds, by arithmetic about a third of those saved |
| `LoopInbox`: a round's messages reach the loop as one task | Not measured alone | |
| A waiting bundle is looked at only once a lacking record is written, and a view costs two streams less | At most 1% of a hub, by the [profiles](profiles-from-sixty-machines.md) | |
| The heap grows once pauses take 2.5% of the time, and its young generation may have 560 MB | In the crowd the collector took 2.1 µs a record for 4.5 and 4.7. That is one run on a busy machine, with 2% and 640 MB | The crowd's heap was 1,250 MB, not 790 |

## Tried without an answer

Twenty-four hubs at a factor of 1.7 were meant to fill the cores in a third of the time. They overfilled them: in all eight runs the median from second 20 was a second or more.
So nothing could be told apart, not the new rounds from the old, nor short slices from none, nor an optimizing compiler at nice 6. Of the runs with a quiet host, the old rounds gave 957/2,430 ms and the new 1,241/3,722.
With 1.7 cores for each cold hub, none of these keeps up.

## Against 0.3 again

3f78dabc has all of the above, and [signatures in vector lanes](signatures-in-lanes.md). It took turns with 0.3 under the frozen command. No run had a violation, and none was flagged.
The host took 2% in the first, and nothing in the rest.

| Run, in order | Report-to-proof from second 20, ms | From second 0 | Acknowledgment from second 20 | µs; kB a record | Cores busy |
|---|---|---|---|---|---|
| 0.3 | 289/523 | 279/555 | 270/480 | 87.3; 14.0 | 90% |
| 3f78dabc | 201/302 | 224/718 | 198/293 | 76.0; 9.0 | 78% |
| 0.3 | 262/625 | 256/519 | 252/453 | 86.3; 13.8 | 89% |
| 3f78dabc | 198/256 | 202/523 | 196/242 | 73.5; 9.1 | 75% |
| 0.3 | 262/446 | 243/430 | 251/431 | 86.7; 14.0 | 90% |
| 3f78dabc | 201/292 | 217/547 | 198/281 | 75.1; 8.9 | 77% |

At the peak it now wins every pair. Head checks fell from 11.7 µs to 2.2, and the loop from 20.8 to 18.5.
The comparison was not repeated after 66db3ec7, 15799201 and b8395ad0, which change the planning of pulls and the quotes.

**Counted from second 0, its p99 is worse in every pair.** So that tail lies in the ramp, while sixty cold hubs compile. We did not trace it further.
In the profile of one cold hub, with no start-up archive, the compilers had 46% of the CPU in the first 15 s. The vector code's warm-up had 2%.

The growing heap stayed within the target at real speed: one hub among stand-ins took the peak for 120 s with at most 886 MB resident, read every 5 s in one run.

## The kill is no longer the protocol's tail

The timed simulator played `peak.json` on 3f78dabc for 44 s, with `h0` killed from second 25 to 35, and 120 `cover` reads a second as its only reads. That is one run.

| | Report-to-proof, ms | Acknowledgment |
|---|---|---|
| The whole run | 192/272 | 188/261 |
| The ramp | 186/255 | 182/243 |
| The peak, with no fault | 195/277 | 189/268 |
| The dead hub's units | 236/309 | 233/300 |
| Other units meanwhile | 193/267 | 187/235 |

The worst 10 s had a p99 of 306 ms. So failover was left alone. The simulator has no cold code, and says nothing of that part of a hub's return.
With a ramp of 2 s, the first seconds at the peak took 300/689 ms, so a sudden surge does cost something in the protocol itself.

## Short time slices for queries

A query changes threads several times, so we tried [short slices](short-time-slices.md) for the HTTP thread and the threads that answer. Six hubs took 2,500 records and 180 queries a second for 80 s.
Every 2 s each hub went on to the next of three settings. Cells are p50/p90/p99 in ms, of about 3,700 queries.

| Slices: HTTP; answers | Cores 42% busy | 74% | 69% |
|---|---|---|---|
| The default | 2.7/4.6/9.3 | 4.4/11.9/30.5 | 3.4/11.2/27.3 |
| 0.7 ms; 0.7 ms | 2.7/4.3/8.7 | 4.0/10.5/28.1 | 3.2/10.1/27.4 |
| 0.7 ms; 1.5 ms | 2.6/4.3/9.1 | 3.9/9.8/31.2 | 3.2/9.9/24.9 |

On busy cores they gain about a tenth at p90, and nothing sure at p99. Reads would also compete harder with saves, so it was not built. How full the cores are decides the p99.

## Left

- The loop's profile is flat. Its largest part is appending runs, 7% of a hub, of which half is hashing that the formats demand.
- On sixty virtual machines a third of the committer's time was the kernel's first touch of new pages for its cache. Dropping written pages might save 1.5 µs, but samples and pulls read them.
- Keeping bundles back until just before a commit would warm the loop's caches further. By arithmetic it is worth under 1 µs.

## Wrong guesses

- That the short time slices or the new heap had caused the loss. Together they are 1%.
- That the compilers' time after second 20 was recompilation.
- That bundles are what the loop pays for. Fewer rounds saved more than fewer bundles did.
- That the kill still set the tail, and that uncompiled vector code slowed the ramp.
