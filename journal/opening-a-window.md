# How fast a window opens

## The problem, and how we knew

After a power cut on sixty machines, busy hubs' windows took 10 to 18 s to open. Most of that was [pulls in place of pushes](draining-a-backlog.md). Two causes lay in the window itself.

- **Its measure of fairness was stuck.** A hub compares what its heavy logs get with a share, and bears a longer queue if they get less. That share was the cluster's rate over its writers. With uneven traffic most logs
  want far less, so every heavy log got more than it, and busy hubs all sat at the least target, of 40 ms. In one overload, heavy logs had 13 records a second at one hub and 39 at another.
- **Growth was in proportion to the window.** Beside any queue that is a tenth in a round, or less, however small a part of that queue the hub makes.

A third showed in overloads of three to six hubs. Each began a surge with a window of up to 43 kB, sent twice into a link that queues 60 kB, and lost 200 packets in the first second.

## What was tried

- The share as the rate of the log that an average new record belongs to. That is near what the backlogged logs get, and every hub finds it from the sizes that it lists.
- A window whose logs get less than that grows up to eight times as fast, and at most doubles in a round.
- Every hub starts with 16 kB, as those of a cluster of eight or more already did. That deleted a rule.

**Only the last was kept.** The first two are the commit "Open a window faster while its logs get less than others", which the next takes back.

## What each gained

Ten overload draws from 5009 on, in the timed simulator, as geometric means. Goodput is a share of the ideal. The waits are over their limits, so 1 would pass.

| | Goodput | Fair share | Accepting | Stall |
|---|---|---|---|---|
| Before | 0.725 | 2.10 | 1.13 | 0.54 |
| **The first window** | 0.763 | 1.87 | 1.23 | 0.47 |
| Lost: the share and the growth | 0.772 | 1.95 | 1.12 | 0.72 |
| Lost: all three | 0.806 | 1.69 | 1.10 | 0.67 |
| Lost: a heavy log's bytes count six times, not twice | 0.758 | 1.85 | 1.17 | 0.66 |
| Lost: that with the share, the growth and a target of 50 ms | 0.762 | 1.63 | 1.17 | 0.64 |
| Lost: all three, with turns of 2 kB, weighted by what each log wants | 0.761 | 1.75 | 1.21 | 0.74 |
| Lost: that with weights up to six, a higher bar for heavy and a target of 50 ms | 0.740 | 1.84 | 0.93 | 0.89 |

On twenty overloads that were not tuned on, the first window showed no gain: goodput was 0.77 before and after. The weights were switches in a scratch build. They made three or four of the ten draws stall, and mended one.

**Why the share and the growth lost,** though they saved 5% more. They made wider swings where downlinks are full. In draw 5199 one hub went over to pulling, ignored its own queue, and opened its window to 187 kB. A unit of another hub then had no save for 7.1 s.
And sixty machines had no need of them. With backlogs pushed, their uplinks were full 6 s after the hubs listened. The busiest hub's window still took 8 s to go from 40 kB to 2.2 MB, but others used the links meanwhile.
The gain there could not be measured in time.

## Why overloads still wait too long

Even with all three, nineteen of the twenty overloads among draws 5001 to 5200 failed, all by the fair share. We see no way to pass it by tuning.

- The judge counts every unit up to the *ideal's* share. In the first three seconds of a surge hubs save 40 to 75% of their later rate, and later about 0.9 of the ideal. A unit at nine tenths of the ideal's share falls a second behind at once, and never gains.
- Those first seconds go to loss. On full downlinks the units' first round trip drops 230 to 340 packets before any credit can shrink. On full uplinks the pacer has never met its link, and takes it for ten times as wide.
- Serving the lighter logs strictly first only moves the wait to the heavy ones, which then stall.

What is left to try is a pacer that learns its link before a surge, and credits that start small on a link that has never been full.
