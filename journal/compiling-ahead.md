# Compiling a hub's code ahead

## The problem

Twenty cold hubs on one core each (`one-machine-peak.json`) were slowest in their first second, at a tenth of the peak's rate: the median acknowledgment took 1 to 2 s.
A profile of each second showed no hot spot. The compilers took 55% of the core until the load came and 40% after, and the rest ran interpreted while it waited for them.

A log of one hub's first minute had 16,600 compilations by the quick compiler (C1) and 3,300 by the optimizing one (C2). With a start-up archive the JVM gives C1 any method
that the rehearsal compiled after 128 calls, and C2 after 2,048 more. A run of C2 costs about 3 ms and saves some tens of nanoseconds a call, so most never paid for themselves.

Figures are from a machine of 32 AMD EPYC cores that ran nothing else, with that scenario cut to 25 s, unless they say otherwise. Pairs are p50/p99 in ms.

## The slowdown since 0.3 was not the compilers

We expected the cipher, which a fix had moved off Corretto, or more code to compile. But with the cipher put back, both releases spent the same on compiling. One run each:

| From accepted to saved, for records due in second | 0 | 2 | 4 | 8 | 12 | Report-to-proof, whole run |
|---|---|---|---|---|---|---|
| 0.3 | 568/821 | 118/212 | 115/343 | 87/181 | 78/145 | 554/3,119 |
| The save window of 0.4.1; the host took 6% | 4,140/6,905 | 2,637/7,257 | 895/6,010 | 165/3,637 | 235/3,769 | 1,401/7,666 |
| The window that goes by a hub's usual share | 1,843/4,187 | 594/2,666 | 179/1,065 | 172/528 | 464/1,544 | 1,157/4,140 |

The window of 0.4.1 took a cold core's lag for a queue, and stayed at a third of what the busiest hub needed. Outside the compilers, 0.3 also spent only 3.2 s of each 5 s at the peak, where this code spent 3.7.

## What each change gains

One run each, on the mended window. Each row is the second row plus what it names. CPU is a hub's, in seconds, as C1 + C2 + the rest.

| | CPU before the load | In its first 5 s | Acknowledgment in second 0 | Report-to-proof |
|---|---|---|---|---|
| As it was | 1.5 + 2.3 + 3.1 | 0.6 + 1.2 + 3.2 | 1,619/5,134 | 1,157/4,140 |
| Higher thresholds, in the rehearsal and in the hub | 1.1 + 0.6 + 2.6 | 0.5 + 0.9 + 3.5 | 1,183/4,566 | 790/2,488 |
| C2 at nice 6, with fewer passes over loops | 1.1 + 0.4 + 2.6 | 0.5 + 0.7 + 3.8 | 754/2,719 | 545/1,862 |
| Everything compiled eagerly, skipping C1 where it can | 3.2 + 2.0 + 4.2 | 0.1 + 0.6 + 3.6 | 92/246 | 510/1,266 |

The last row ends the cold start, but those hubs took 12 s to link up, and not 7.4. So it had only put off the load.

## Why eager compiling had always failed

[Two](cpu-and-warm-up.md) [earlier](compilers-and-pauses.md) trials of `AOTCompileEagerly` on one core were the worst of their rounds. The JVM queues thousands of methods at once, and
searches the whole queue to choose each next one. A run of C1 then cost over 1 ms where it needs 0.2, and the methods that the load needed waited among the others.

| One hub among stand-ins, on one core of a busy machine | C1's CPU | Ready after, s | Worst p99 to a receipt in the first seconds, ms |
|---|---|---|---|
| Eager, with the queue ("Compile a hub's code ahead, from an archive of its own") | 5.8 s | 10.2 | Collapsed |
| Not eager, and whoever asks C1 waits for it | 1.2 s | 4.2 | 151 |
| **Eager, and whoever asks C1 waits for it** | 1.3 s | 4.5 | 70 |

The first row had a log of compilations on, and a faster ramp, but twenty hubs showed the same: 5.6 to 7.7 s of C1. With the wait, the JVM's own thread hands over one method at a time, and a busy
thread's request goes next. A method also has its C1 code by the time that its turn comes for C2, so nothing is interpreted while it waits there, and C2 can have a low priority.

## What was built

- **Hubs have an archive of their own,** from one real hub process in the rehearsal. The shared one named the hot methods of units, imports and checkers too. It adds 69 MB to a build.
- **A hub initializes that hub's classes before it starts,** in 0.2 s, since a method is compiled only once its classes are. A thread in the background would hide that time, but two threads that
  enter a cycle of initializers from opposite ends deadlock.
- An idle hub has then compiled all within 5 s, for 2 s more of CPU and 30 MB more of memory. The demo's hubs do without.
- **Commands** have the higher threshold for C2. Medians of seven on a busy machine, as seconds and seconds of CPU:

| | As it was | Only C1 | **C2 after 2^15 calls** (2^14 was kept) |
|---|---|---|---|
| `query`, one key | 0.99; 1.38 | 0.78; 1.04 | 0.80; 1.02 |
| `decide` | 1.69; 2.98 | 1.56; 1.67 | 1.64; 1.98 |
| `append`, one record | 1.50; 2.30 | 1.27; 1.37 | 1.32; 1.52 |
| `append`, 100,000, of three | 3.10; 6.75 | 4.27; 5.03 | 3.50; 6.68 |

Only C1 is as good for a short command, but the launcher cannot tell which will be short.

## Tried, and not kept

C2's CPU in the first 10 s at the peak, on two cores, was 5.2 and 5.6 s as it was, and 2.7 with the thresholds. These hubs all fell behind their stand-ins, so only that figure is of use.

| Option | C2's CPU, s | Why not |
|---|---|---|
| C2 after 2^12 calls; after 2^16 | 3.7; 1.6 | Once compiled ahead, only a restart in a surge depends on it |
| Fewer passes over loops (kept) | 2.0 | |
| No unrolling either | 1.6 | Erasure coding needs vectorized loops |
| No speculation, so that nothing is compiled twice | 4.1 | Larger code, though a third of C2's time goes on second compilations |
| The JVM's deeper inlining, half-way | 3.9 | |
| The parallel collector | 2.7 | No difference that these runs could show |
| `SkipTier2IfPossible` | | A method is interpreted until C2 gets to it |

## Catch-up

An empty hub wrote an even 400 MB/s with half of its four cores idle, and took 9.2 s for 4 million records under a profiler. We suspected the disk, but each of the three donors gave one answer at a time: read it, wait for the socket's
round, send it, and tell the loop. With two under way, two runs wrote up to 715 and 570 MB/s, and fetched 3 million records in 6.3 and 6.8 s.
Those had no profiler and other compiler settings, and the second kept its data in memory, so the change was not timed by itself.

The target of 4.5 s for 4 million is missed. Little is written in the first 2 s, and the rest takes about 21 s of CPU on four cores: decoding and hashing 6.2, the loop 3.8, packets 3.2, commits 2.8 and compilers 4.1.

## What is left

- The last form, eager with the wait, has run only as one hub among stand-ins, on a busy machine. Twenty hubs have not been timed with it, nor has a hub that starts straight into the peak.
- Compiling ahead does not reach the target of 150/500. With the cold start gone, one core was still 93% busy at the peak, and the median record waited 100 to 250 ms to be accepted.
