# Pulls are paced by the size of the downlink

## The problem, and how we knew

[One window](one-window-for-catching-up.md) was left for catching up. It was cut for any queue or lag, and regrew from 6% a round. Four traces from the timed simulator showed four faults:

- **`rejoin-12.json` took 1.90 times its least time.** Unsynced writes counted as lag, and lag as a queue. Every eight seconds the window was cut, and the link fell to a sixth for two or three.
- **On a satellite link it overflowed.** A round's answers came in a burst, and 9,000 to 12,000 packets were dropped. That left the donors' paths "crowded", so the last 5% took 6 s.
- **It never went under 64 kB,** which is half a second of 1 Mbit/s. A thin hub's own units then waited behind its pulls.
- **A thin hub asked for pushes again every two seconds,** since "under 1,000 records behind" passed for near. On 150 kbit/s that is a minute.

A window cannot say how large the link is, so it has to find out by overflowing. But the receiver can see it: a link that has a queue all through a round delivers all that it can.
On the satellite link of 5,000 kB/s, `DownlinkQueue`'s first such reading was 4,982, and the rest were within 5%.

## The design

`PullPace` asks at that rate, less what else is arriving, and drains the queue's excess over two rounds. With no queue it probes upward. Pulls always get a quarter of the link.

`PullWindow` now only grows by what arrives, holds no more than came in 2 s and two round trips, and shrinks for the loop's own lag. The disk has no say in either: pulls pause while 26 MB are unsynced, and go on at the old pace.

| Multiples of the least time, for each seed | Before | After |
|---|---|---|
| Eight hubs, 100 Mbit/s, 250,000 records. The floor is 1.24, with the hub's start | 1.45, 1.44 | 1.30, 1.29 |
| `CatchUpTest`'s satellite | 1.37, 1.49, 1.69 | 1.38, 1.35, 1.55 |
| Its downlink of 64 kbit/s | 2.08, 1.86, 2.02, 2.03 | 2.09, 1.89, 2.04, 2.08 |
| A hub with 0.3 of a core, in seconds | 49, 49 | 51, 51 |
| `rejoin-12.json` | 1.90 | 1.83 |

**`rejoin-12.json` still misses its 1.3 in the simulator.** Its bytes are 1.11, and others' p99 is as usual. The simulator's one thread for the index takes 24 µs a record, and commits wait for it. That is 25 s, and about 8 more while cold, against the link's 19.4.
A real hub lets its index fall behind. On real processes, a hub with 150 Mbit/s kept its link full from its fourth second: 500,000 records in 1.39 times the least time, of which its start is 0.16, and 1.10 times the bytes. That is one run of five hubs on four busy cores.

## Wrong guesses

- **That the pace should be charged for each answer's true size.** A photo's bytes were charged a second after they had filled the queue, so they counted twice, and the link then stood idle. The satellite took 1.45, 1.43, 1.52 and 1.63 with that, and 1.38, 1.37, 1.49 and 1.50 without.
- **That what has come of an unfinished answer may always leave the window.** At 64 kbit/s five donors were then resending at once, and answers took 30 s. It leaves only a window that has outgrown its first size.
- **That any round with no queue may quicken the probing.** A hub whose disk paused its pulls came back at far above its link's rate, and 11,862 packets were dropped in `rejoin-12.json`. Only rounds that the pace limits count now, and none was.
- **That smaller pulls would help a thin link.** With 2 or 4 kB it took 1.9 to 2.4. Half of that link is acknowledgments and inventories.
- **That a hub which is near may take pushes whenever it is gaining.** On a link that overflows, the inventories that would show it the gap are lost too.

## Rules switched off

Each was switched off alone, over eleven small catch-ups on thin, long, flapping and starved links, with two seeds each. Times are seconds.

| Rule | What missed it | |
|---|---|---|
| A longer queue on long paths; fitting a thin link; shrinking for slow answers, and when a link ends | They went with the old window | Deleted |
| A limit on what a far donor is asked for | Nothing. The satellite took 1.40 to 1.43 without it | Deleted |
| Doubling the timeout; three first pulls for each donor; a reserve of slow donors | Nothing | Deleted |
| Leaving a donor that another outruns | A donor behind 32 kbit/s: 15 became 27, or never | Kept |
| Small first pulls | Large records from a thin donor: 13 became 25 | Kept |
| Waiting one's turn on a full link | With seven donors at 64 kbit/s, 2.2 to 2.6 times the least time. A simpler rule, to wait for any arriving answer while the link is full, was no substitute | Kept |
| Taking over from pushes | Nothing small. At the peak's rate the window would need six doublings | Kept |
| Giving up an answer that has crawled for 15 s | Records of 1 MB at 256 kbit/s are better without it: 178, against 214 and 249 | Kept, since a lying donor could otherwise hold one record back for minutes |

`RepairGrace`, `LargeArrival`, `RecentlyServed` and `ThinDownlink` were not switched off.
