# Draining a backlog at the links' rate

## The problem, and how we knew

After the power cut of `past-the-limit.json`, sixty machines took 51 s to be normal, where the ideal is 18. In the trace of build 4a2463d3, the two busiest hubs sent 30 MB/s of answers to pulls
for 15 s, and 1 MB/s of pushes. From second 195 one log was left. It drained at 2 to 10 MB/s while its window was open and the cluster idled.

[Relaying such a backlog](bugs/backlog-after-power-cut.md) had been built, and passed its test. So we made a case with nothing but one busy log: eight hubs on 300 Mbit/s, and 80,000 records that one of them holds through a power cut.
It drained at the same 5,000 records a second. Figures are from the timed simulator unless said.

| Cause | How it showed | Change |
|---|---|---|
| The unit was back before the peers | It finds its records at the hub, and asks only for receipts. That made a cursor at the log's end, and a log with a cursor was not taken up. So every peer pulled it from its one holder | A cursor knows where it began. It goes back to what the peers hold when they are first heard, or when its receipts are overdue |
| Two hubs held the backlog | Its unit had moved. Each holder left the log to pulls, since another listed it. All who pull a long log need the same records next, so the holders sent every copy | More than 32 records are left to pulls only if a third of the peers hold them |
| One read from the disk for each turn | A read waits for the threads that answer pulls, and then for the loop. On a hub with 100 ms of lag that allows 2.5 MB/s, or a tenth of that where loss keeps bundles small | A log reads half of its part of the window at once, up to 2 MB. A turn is no longer cut down to a bundle |
| A log that was taken up stayed among those that give way | Its hub's window aimed at a queue of 12 ms, which a busy machine's jitter passes | It joins the others when its unit is back |

## What each gained

| Seconds until normal | Before | After |
|---|---|---|
| The one busy log. The ideal is 3.2 | 20.4 | 8.1, at 35,000 records a second |
| `backlog-of-a-unit-that-is-back-first`, which has the first cause alone | 30.3 | 10.9 |
| `backlog-of-two-holders`, two seeds | 16.3, 17.8 | 11.7, 11.8 |

The simulator's reads take next to no time, and its links have little jitter, so it shows nothing of the last two changes. They rest on the trace.

On sixty machines, in one run each, with a calmer choice of relays and other changes of that day too:

| `past-the-limit.json` | 4a2463d3 | After | Ideal |
|---|---|---|---|
| Normal again after the power cut, s | 50.6 | 22.6 | 18 to 19 |
| Answers to pulls in the drain, MB/s from the mean hub | 9 to 16 | 1 to 5 | |
| Longest with no save, s | 16.6 | 10.5 | |

Part of that gain is a smaller backlog, since the overload before the cut had been saved faster. What stands in the way now is the start: hubs listen 3 s after the power returns, and their pacers need 4 s more to find their links.

**The first threshold was 256 records.** On links of 5 Mbit/s, backlogs of 200 were then pulled from two holders, and their units waited 14 s for a save.
With no threshold, every hub would push again the tail of every log that was under way when the power went. That was not built.

## Wrong guesses

- That the window's slow growth was the main cause. The busy hubs' windows stayed small because their logs waited for pulls, so nothing arrived to open them. With pushes, the same window goes from 16 kB to 14 MB in 2.6 s.
- That a cursor which stood at the log's end must have been ended by a timeout. A liar that the unit had moved to listed the same records, and so was the second holder.
