# Thin links at 60 hubs

## The problem

`thin-links.json` gave a report-to-proof of 2.8 s at p50 and 15 s at p99 on real machines. The target is 5 s, and
then 2. Fifty hubs have 5 Mbit/s up and ten have 50. Spreading the records takes about 200 Mbit/s of those 750.

## How we looked

Sixty emulated hubs on a crowded machine only showed that it was short of CPU. So we put the real circuits into the
[model](broadcast.md#the-race-in-a-model), over links with one FIFO queue of 250 ms each way (7c5bf21). It has no CPU cost, no
sampling traffic, and no congestion window for TCP. Unchanged code gave 2.4/9.5 s and 2.24 wire bytes, which is near the
real figures. Unless said, each figure here is one run of the model, with 100 reads a second, as p50/p99.

| Sent between hubs, for each payload byte | Before | After |
|---|---|---|
| Bundles | 1.29 | 1.20 |
| Answers to pulls | 0.17 | 0.00 |
| Inventories | 0.29 | 0.43 |
| Receipts | 0.09 | 0.09 |
| Bare acknowledgments | 0.05 | 0.06 |
| All that hubs received, with headers, parity and resends | 2.24 | 2.16 |

So the bytes were not the trouble, and we did not cut them. The trouble was who sent them. In most seconds, 15 to 40 of the
thin uplinks had over 150 ms of queue, while the wide ones were half empty. A proof needs every record, so one full
uplink holds up all of them. Each thin hub began by assuming 24 Mbit/s, took five seconds to learn better, and ten to twenty to forget it.
Meanwhile it offered itself as a relay.

## What we tried, in order

| Step | From cold, 16 to 26 s | After the first 8 s, the p99 of each 2 s |
|---|---|---|
| Windows follow the one-way delay, and nothing else | 2.7/11.1 s | Over 5 s |
| A hub with far less room than the best leaves the work to them. Its ceiling falls at once and rises slowly | 1.1/4.0 s | 1.3 to 2.2 s |
| That, with the thin hubs told their size beforehand, to see what it was worth | 1.0/1.8 s | 1.2 to 1.4 s |
| **The hubs measure it themselves, from their inventories** | 1.0/1.8 s | 1.2 to 1.9 s |

The whole file, 180 s, at 22ed14d: 0.97/2.06 s, with 30 reads a second. So 5 s is met in the model, and 2 s narrowly missed. Most of that tail is
the returning units, below. The run before gave 3.2 s: it let a hub offer its whole budget if most others were known to be thin (2ff007c), and
three thin hubs that had not measured themselves yet were swamped.

A run of real hubs at half size (30 hubs, and half the rate and caps; emulated links; 60 s at raised priority on a shared machine)
gave 1.0/3.6 s, and about 0.9/1.1 s between the start and the units' return. The thin hubs measured their 2.5 Mbit/s as 1.9 to 3.2.
The run before it, with each hub pinned to one core at a load average of 90, failed: some hubs did not answer for 7 s. We
took that for starved cores, and did not confirm it.

**Measuring with no load.** An inventory leaves as 59 packets at once, which takes a thin link 57 ms. Each peer's echo
says when its own came. Every other round runs in reverse, so the difference between two rounds needs no common clock and
no baseline. The first version compared the least delay of each direction. It drifted to "wide" within 15 s, because a line
with incoming news is served out of turn, and a minimum keeps each such accident. The median of the differences does not.
A shaper with a burst as large as the round hides it, and then only queues teach the hub: 1.1/3.4 s from cold.

**Returning units.** A hundred units come back with 2.5 MB, which is three seconds of every wide uplink. Each sent all
of its 25 kB before its hub's pace arrived. Every proof then took up to 8 s, for 14 s. Now a returning unit asks
first, and the first pace follows the median hub's uplink. Others are no longer disturbed. The cost is that the returning units'
own new records wait behind their backlogs, for up to 12 s.

**The model was too kind there.** Sixty real machines at d58f45c gave 1.1/7.7 s, and 1.0/1.3 s when steady. All of the tail was the 20 s
after the return, in which every proof took 5 to 7 s. That pace had left the model's wide uplinks 95% full, and the real ones tipped
over sooner, for a reason that we did not find. With 41 Mbit/s in place of 50, the model tips too. These are 18 s from the return:

| | Fresh evidence at any hub |
|---|---|
| That pace | None came |
| Half the pace | 1.2/2.1 s |
| **That, and cuts of a ceiling do not compound while its hub still relays as much** | 1.1/2.0 s |
| That, and thin hubs also use relays that have queues, and late saves elsewhere slow the backlogs | 1.8 s/never |

At half the pace the returning units wait up to 16 s with 50 Mbit/s, and over 18 s with 41. With 36, every variant collapsed and stayed so for
the rest of the run. We think that the wide hubs' room falls until thin ones relay again, and that dropped bundles then come back as pulls.

Sixty real machines at 5e4aff1, with the pace halved, gave 1.2/5.9 s, and again 1.0/1.3 s when steady. So 5 s is missed. The tail
was the first 30 s from cold, when proofs took 5 to 6 s, and the returning units' own records. The model shows neither so large.
Those hubs were pinned to one core each, and we did not find out how much of the cold start was that.

**Second copies kept it collapsed.** A relay with a full uplink goes quiet, so its bundles were handed to another, which filled that one too. Hubs
offered 1.62 bytes of bundles for each of payload, where 1.28 is usual. These are 50 s in the model (54976c2) with 36 Mbit/s, and the units return at 12 s.
Figures are report-to-proof at p50/p90, one for each seed.

| | | At the end |
|---|---|---|
| Unchanged | 6.4/12.1 and 7.0/13.1 s | No proof came |
| Later pulls while saves are late | 6.1/14.2 s | The same |
| No second copies while the median hub's saves are 100 ms late | 6.3/11.8 and 6.6/12.7 s | The same, and so with 250 ms. We think that the median hub is too idle to show it |
| **None where the median uplink is thin, unless the link is lost** | 1.8/7.0 and 2.0/6.6 s | p99 1.6 and 2.9 s |
| No second copies anywhere, and later pulls | 1.4/6.5 s | p99 2.2 s. Not kept, since it could act at peak |

With 50 Mbit/s, the p99 of three seeds went from 11.7, 12.2 and 11.4 s to 11.6, 11.4 and 9.2, all of it the returning units'. The cost, which we did not measure,
is that on thin links the hubs behind a frozen relay must pull its bundles. None of this was run with real processes.

## A hub whose uplink collapses

Here the one-way delay was the cure. In a model of `slow-hub.json`, the hub's intake fell from 65 to 8 Mbit/s before, and does
not fall now. Its slowest proofs went from 8.1 s to 5.8 s with that alone, and to between 2.3 and 3.0 s with these:

- Lost inventories go again before lost records, and a window falls at once to what arrived.
- A packet whose acknowledgments were all lost is sent again, but does not count against the way out.
- Reports keep their order, so an overflowing queue stopped them, and the hub saw no delay at all for 3 s. It now counts
  the time that an inventory has been awaited.

Real hubs on emulated links then gave 2.3 s for the slowest proof, where an earlier run had 11.5 s.

## Wrong guesses

- **That round-trip windows were why thin links failed.** It changed nothing there. Even at their least, 59 windows hold more than the link does.
- **That bare acknowledgments cost much at peak.** They are 225 of a hub's 16,400 packets a second.
- **That a pacer for the whole hub was needed.** It was not built. With the relaying gone, a thin hub sends half of what its link bears.
- **That sharper cuts are free.** With stalls of up to 200 ms added to the peak model, the first version gave 476 ms against 398. One
  sign of a queue now costs no more than it did, and only further ones cut deeply. Three seeds then gave 388 to 411 ms, against 379 to 518 before
  this work. Waiting 500 ms for a queue to stand, and not 200, gave 368 and 525 against 412 and 408, so it stayed.
- **That `blackout.json` is slow because units go home to withholders.** Keeping them away for a minute changed nothing: 1.86 s with
  and without. Withholders that are chosen as relays are the likely cause. The model has no audits to expose them, so it overstates that.

## What is left

- **Thin hubs with many units.** With the wide links at ten quiet hubs instead, the busiest hub's link is full. It never recovered,
  because 59 peers pulled from it what it was slow to push, and its late answers taught them to wait 20 s for any pull. It
  now drops small pulls that it cannot answer soon. Proofs take up to 10 s until its units have moved, which takes 15 s.
- **No wide hubs at all.** At 200 records a second the links are 80% full, and it swings: 2.5/11 s. Fewer inventories under
  load gave 2.6/8.5 s and no steady state, and were not kept. This is where a pacer might pay.

A path that gets longer used to look like a queue. [That is mended](longer-paths.md).
