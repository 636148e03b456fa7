# Relays in a shortage, and hubs that are behind

Figures are from the timed simulator unless they say otherwise. "Before" is 4a2463d3, and "after" is that build with only the changes of this page and of [the next](pulling-and-coming-back.md).
Pairs are p50/p99 in ms.

## The problem, and how we knew

Two things showed on sixty machines.

- In `two-provinces.json`, the fourteen wide hubs with the most units and reads went over to pulling. They then sent about 4 MB/s each, and the other wide hubs 33, with waits of 80 ms. Those fell behind next.
- In `past-the-limit.json` at twice the peak, the median hub's records waited 44 ms for its uplink. But a tenth of the samples had no wait, and a tenth over 228 ms. The median hub sent 29 MB/s of 37.5.

We had expected the second to be waste: duplicates, and pulls of what is being pushed. Those were 5% of the bytes. The larger loss was **idle uplinks beside full ones.**
A hub offered what it had to spare, less for any wait, and origins drew relays by the square of that. On a full link the spare part is the pacer's overshoot, which is largest just before a cut.
So all origins turned to the same few hubs, on news that was a round trip old, and then all left them.

## What was built

One measure decides both. The *shortage* goes from 0 to 1 as the mean wait at the relays that keep up goes from 3 to 12 ms, over about a second. At the plain peak that mean was 1.2 ms on sixty machines, and at twice the peak over 35.

- **In a shortage a hub offers its size,** which follows the pacer's rate upward slowly, and a wait counts for a sixth.
- **Hubs that lag or pull are called upon in proportion.** One that pulls gets chunks that are marked as not for it, and passes them on unread. 0.5.0 ignores the mark, and takes such a chunk as a push. That was read from its code, and not run.
- A hub that pulls at its downlink's rate is left out, and so is one that may not be given records.

With no shortage all is as before, since a sharp choice is what keeps the peak's tail short.

## A calmer choice, by itself

Twenty hubs on 30 Mbit/s are offered 4,500 records a second of the kinds in `past-the-limit.json`. None pulls. These are records stored a second in seconds 10 to 20, one run each.

| What a hub offers | Stored | Records that came twice, MB/s in all |
|---|---|---|
| Its spare room, but 5% at least (before) | 3,220 | 2.6 |
| The same, less for the queue in its uplink too | 3,130 | 2.8 |
| 30% at least | 3,400 | 2.0 |
| 60% at least | 3,500 | 1.3 |
| 60% at least, and waits count half | 3,650 | 0.9 |
| The same, less for the queue in its uplink too | 3,580 | 0.8 |
| Its whole rate, and waits count half | 3,610 | 1.3 |
| Its rate smoothed, and waits count a quarter | 3,830 | 0.2 |
| That only in a shortage; with an eighth | 3,740; 3,850 | 0.6; 0.3 |

A sixth was kept. With three new seeds, 3,267, 3,268 and 3,153 became **3,772, 3,822 and 3,735.** Duplicates fell with no rule of their own: they were pulls of chunks that waited at a swamped relay.

## Relaying by hubs that pull

Sixteen hubs, of which seven are wide, take 2,000 records a second of the kinds in `two-provinces.json`. Four wide ones have 0.27 of a core for 25 s.

| Acknowledgment | Before | After |
|---|---|---|
| The seed that was tuned on, with relaying alone | 357/4,014 | 294/1,162 |
| Three new seeds | 351/2,378; 376/3,585; 364/2,629 | 294/1,256; 294/1,262; 283/1,267 |
| `slow-wide-hubs-stop-relaying.json`, a new seed | 1,052/10,048 | 397/5,027 |

The last is still judged too slow, since its hubs have a tenth of a core and keep their own units waiting.

## Other cases, one new seed each

| | Before | After |
|---|---|---|
| `overload-uplinks-4x`: normal again; wire bytes | 106 s; 1.55 | 74 s; 1.42 |
| `thin-downlinks`: normal again | 269 s | 210 s |
| `overload-downlinks-4x`: normal again; longest stall | 107 s; 1.8 s | 102 s; 3.7 s |
| `overload-cpu-4x`: normal again | 193 s | 192 s |
| `downlink-fade`; `moved-to-thin-hub`: longest stall | 8.1 s; 1.6 s | 7.7 s; 1.6 s |
| `behind-nat`: acknowledgment | 200/751 | The same |
| Two drawn networks of twelve hubs: acknowledgment | 182/696; 219/680 | 178/739; 218/730 |
| `backlog-after-power-cut`: normal again | 15 s | 72 s |

The last is chance: with the next seed the old build took 69 s. Peers pulled the backlog from its holder, which [was mended apart](draining-a-backlog.md). With that too, three seeds took 11 s.

## On sixty machines

One run of each file, with other changes of the same days, so the gain is not this page's alone. It did not yet have the next page's sweep.

| Saved a second | Before | After |
|---|---|---|
| `past-the-limit.json` at twice the peak | 27,475 | 35,527 |
| `two-provinces.json` through its faults, of about 19,850 | 18,093 | 19,707 |

Records that came twice in the first fell from 73 to 20 MB/s in all.

## What it costs

- Fuller uplinks fill downlinks of the same size. In the overload above, the longest wait to be accepted was 1.2, 1.5 and 2.0 s, and is now 1.4, 4.0 and 3.7.
- A hub that pulls takes in chunks that it does not keep. Wire bytes rose from 1.95 to 2.02 for each of payload in the sixteen-hub case.
- A hub that is short of CPU has packets to send again, but only in a shortage.
- One hub that claims a very large room can hide a shortage, or feign one. That costs time only.

## What failed

- **Calling on hubs that are behind when the others' spare room is under a third of the stream.** It worked, and gave the first row above. But an overshooting pacer inflates that room, and it has no meaning once hubs offer their size. A wait is measured.
- **Leaving out any hub whose downlink had shown a queue in the last 5 s.** Full uplinks show as a queue of 30 to 60 ms at every downlink, so that left out all helpers just when they were needed. `RelayShortageTest` found it. The queue is now compared with the usual relay's.
- **Counting the queue in the uplink itself** only added one more late signal.

## What stands in the way

- In the simulated overload, uplinks are about nine tenths full. The pacer still overshoots by a fifth or more and then drains, and on sixty machines 4% of packets are lost at full uplinks.
- After the partition of `two-provinces.json` heals, the cut-off side's units wait up to 30.6 s. Its twelve thin hubs have copied about 30,000 records among themselves, in short stretches of many logs, so those are left to pulls.
  The other 47 hubs then fetch them through the twelve thin uplinks, which sent 1 MB/s of answers and 0.1 of pushes. Pushing them again would take each about 1.3 MB. That was not tried.
