# Overload

A hub's work goes by batches much more than by records: each run of a unit's log costs a signature check
and a splice at every hub. So a cluster that is short of CPU can keep up by batching more. It took three
steps to make it do so.

## 1. The collapse

The first run of `one-machine-peak.json`, on a machine at a load average of over 100, saved 67,000 of
1,065,283 records. It collapsed from second 0, at 2,500 records a second, and did not recover in 30 s with
no new load. Hubs received 22 wire bytes for each payload byte. Four hubs with four cores each did the
same from about 12,000 a second, with the event loop only two thirds busy. [The baseline](baseline.md)
has figures from a quiet machine.

A hub finds queues on its uplink from the timing of echoes, and a busy CPU delays echoes too. So hubs took
lag for congestion, and throttled their own bundles to nothing. Units saw no receipts and failed over in
a storm, with about 1,000 aborted handshakes, which cost more CPU.

Now each hub measures how late its timers fire, and tells its peers. That lag is taken off the measured
queues. When the median hub lags, bundles and inventories are sent less often, hubs ask their units for
patience, and units with much unsaved are paused.

## 2. The heaviest units starved

With that, the median record was saved in about half a second, but 3 to 41 units never caught up. A trace
showed `u0`, which makes 1,300 records a second, getting some 50 through every 2 s. Three rules did that:

| Rule | Was | Is |
|---|---|---|
| A unit's window shrinks when answers are late | by 150 ms, down to 16 KiB | by 500 ms, and not while the hub says that it is slow |
| A unit's allowance of unsaved bytes under strain | 1 MiB, then 8 KiB after 700 ms | 8 MiB, halving each 700 ms after 1.5 s, down to 8 KiB |
| A hub asks again for receipts after | 40 times the lag, so up to 10 s | 10 times |

The wrong guess was that holding back those who send most relieves the hubs. Their bytes are cheap, since
they come in long runs. Pausing them saved little CPU, and `u0` alone makes over 6% of the records. The
allowance now serves to bound memory.

## 3. The busiest hub ran out first

`h0` is home to 165 of the 900 units. Its lag was 200 ms and more, while the median hub's was 5 to 25. The
batching followed the median, so it settled just where the median hub coped, and `h0` fell further and
further behind.

Following the worst hub would let one slow hub, or a liar, slow everyone. So batching follows the worst
lag, but no further than 16 times the median lag beyond its first millisecond (`Strain.burdenMillis`).
One slow hub among idle ones changes nothing. A bundle lingers twice that long, up to 400 ms. Also, a unit
lingers longer, up to 300 ms, when its own hub answers late, which relieves just that hub.

That was not enough at first: with a factor of 8, and an allowance of 2 MiB that halved each 250 ms, `h0` still starved `u0`. All
of this, with the [compiler's settings](cpu-and-warm-up.md), gives three passes out of three, at a p99
report-to-proof of 1.8 to 2.6 s. The changes were made several at a time, so their shares are not known,
and the constants are the first that worked.

## 4. Links can run out too

All of that reacted to CPU alone. Two scenarios on six hubs, with the emulated links of `peak.json`, showed
what happens when links run out. Each figure is one run, at high priority on a shared machine.

**An hour's backlog from a hundred units** (`backlog.json`) is 185,000 records, offered at up to 2 Gbit/s to hubs
with 300 Mbit/s. Hubs dropped the bundles that had waited 1.5 s, and had to pull them.

| Design | Backlog saved in | Other units' acknowledgment, p99 |
|---|---|---|
| No pushing back | About 25 s | Not told apart; all units' median after the ramp was 1.2 s |
| An allowance that follows the time of saves, with a pace that leaked | 18 s | 5.9 to 8.9 s |
| **That, and backlogs paced by the hub** | 12 s | 460 to 510 ms |
| The same, on a later build in which busy hubs relay more | 25 s | 1.5 to 4.4 s |
| That, growing slowly near the last limit | 21 s | 1.7 to 3.5 s |
| That, growing half as fast and shrinking sooner | Not within 25 s | 0.7 to 1.9 s |
| **The first pace, with small clusters relaying as before** | 11 s | 450 to 490 ms |

The ranges are over tenths of the units. An equal allowance cannot protect the others, because the
heaviest live unit needs more in flight than a flushing one should get. Only the unit knows that its records are old, so it
says so. The danger was to starve `u0` again once it fell 2 s behind, so a paced unit may always send as
many records as it makes. The first version leaked through exactly that: records made while out of reach
counted too, and nothing was paced at all.

On the later build the busiest hub's saves stalled once its units sent about 4.5 MB/s, with no queue on any
link. We took that for the budget overshooting, and tried two gentler ones. Both met the same stall. The cause
was a rule made for 60 hubs, by which a busy hub leaves more of its copies to relays. It now scales with the
number of hubs.

Each hub's own figures showed why, and that links were full after all. A hub's budget was 1.4 times the cluster's
rate, less five times what its own units sent. Over 60 hubs that adds up to 79 times the rate, where 59 copies
must be sent. Over six it is 3.4 times, where five must. So the four busier hubs reported no room, and the two
lightest were each handed as much as 36 to 38 MB/s to pass on: the whole of a link. The busiest hub saw no queue, since it
judges its link by what most peers share. That run took 18 s, and the others' p99 was 0.9 to 2.7 s. Counting the
serving into the even share, so that the budgets cover the copies at any size, gave 10 s and 420 to 450 ms. The scaling
gave 10 s and 430 to 470 ms on the same file, so it stayed.

**More than the links can carry** (`overload.json`: 20,000 records a second for 10 s, over 80 Mbit/s). The fixed
schedule of section 2 is gone. The allowance now shrinks while most units' saves are late, whatever the
cause, and "late" allows for the time that strained hubs batch. Hubs then save 7,000 to 11,600 a second. The
lightest tenth of the units waited 0.5 s at the median and the heaviest 9 s. The node keeps a paused
unit's messages itself, because a socket that is read again lets through 256 KiB at once.

A limit on unsaved bytes can block the very records that would close a gap, and a partition must not stop a hub
from accepting. So there is none without `W` hubs in reach, or for a unit that has had nothing saved for 5 s.

## What is left

- Load beyond the hubs' CPU. [One window, and gathering](pushing-back.md) has since replaced the allowance.
- A hub recovers slowly once its bundles have been dropped: 5 s with idle links, in one trace.
- Lag is an average, and is capped at 255 ms. In one run with starved compilers, `h0` still took its own
  delay for a full uplink.
