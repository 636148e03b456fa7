# Catching up behind a long or a thin link

This work was once taken out again, because it failed a seeded test. That test [had passed by luck](bugs/lost-push-waits-for-lagging-hubs.md).

Figures are from the timed simulator, one run each, as multiples of the time that the link needs for the missing payload. One seed moves by 0.1 with any change of
timing, so small steps below mean little.

## A satellite link

A hub behind 45 Mbit/s and 600 ms fell behind in a surge, and then used under a sixth of its link. `satellite-surge.json` shows the same: 2% of the link for seconds on end.
For the steps we used a hub that returns 55,000 records behind, at 40 Mbit/s and 340 ms. One record in 200 is a photo, and those have most of the bytes.

| Seen | Change, each on top of those above | Time |
|---|---|---|
| | None | 2.00 |
| The mean record was weighted by bytes. After one photo, each pull asked for two small records and took a photo's share of the window | `RecordSize`: bytes over records, across eight windows | 1.61 |
| Logs at the end of a full answer were taken for declined | They are not | 1.74 |
| Each slow answer halved the window, from 6 MB to 150 kB, though only one donor was slow | Not below two seconds of what is arriving | 1.57 |
| A donor with one busy path blamed its own uplink | Wait for a second path. Dropped: it gained nothing, and broke `PacingTest` | 1.57 |
| An answer that lacked one packet held its whole size in the window for another round trip, and slow donors hoarded pulls | What has arrived leaves the window. A donor gets no more than it will soon send | 1.37 |
| | The slower start that thin links need (below), and the last pulls of a slow donor go to an idle one | 1.43 |

On short paths, counting unfinished answers seemed to cost live records their tail, so only a hub that is 200 ms from its peers does it. Growing faster after rounds that were
mostly free of a queue gave 1.63 and 1.37 on two seeds, and was dropped.

Distance alone was the wrong test. Behind a flapping link of 500 kbit/s, a hub took its first round trips for distance, grew its window on half-arrived answers, and had asked
for 400 kB before its second answer came. The link overflowed, and the answer that all the others waited behind took 22 s. `DamagedLinksTest` caught that. Unfinished
answers now count only while 400 kB/s or more arrive. The figures of this file are from before that rule.

The whole of `satellite-catch-up.json` had now gone from 2.15 to 1.45. Wire bytes alone are 1.10, and starting and linking take 0.11 more. The rest was the ramp, and the gaps between photos.
Inventories list no bytes, so what a round of pulls brings varies by about 0.8 MB, and the link queues only 1.25. It overflowed and stood idle by turns, and no window at the asker can help that.

| Change | The short case of `CatchUpTest`, three seeds | The whole file |
|---|---|---|
| A link that is full of pushes is not taken for thin | 1.73, 1.46, 1.59 | 1.44 |
| When pushes stop, the window starts at what the link was bringing | | 1.43. A stall of 3 s at the start was gone, and the middle was unluckier |
| The asker aims for a queue of 60 ms, not 25 | 1.42, 1.53, 1.63 | |
| Or of 120 ms | 1.49, 1.63, 1.59 | |
| It aims for 130 ms, and donors hold bulk back from 80 (`BulkWindow`), down to four packets | 1.56, 1.40, 1.52 | |
| The same, but no donor goes below 128 kB (kept) | 1.37, 1.32, 1.43 | **1.33**, and 1.30 with another seed |

With small windows the link was full, but donors that cut by the same share never even out. One that had fallen low held its answers for up to 17 s, and the end waited for it.
The floor also means that donors pace nothing on thin links, nor when there are very many of them. Donors of 0.3 do not pace at all, which is the fourth row.

With 10,000 logs that each lack five records (`satellite-many-logs.json`), 20.4 s became 16.6. Only 7 s of that is the link. The rest is round trips: of starting, linking and
the ramp. That run also found [a bug that broke links](bugs/many-heads-break-links.md).

## Found on the way

| Seen | Change | Gain |
|---|---|---|
| A donor's room grows with what it sends, so a few drew most pulls. One burst made a donor cut its uplink to a sixth | The draw is weighted against donors with open pulls | The donors' worst uplink queue in `CatchUpTest`: 16 to 94 ms, then 13 to 30 |
| Chunks of 1 MB records on 1 Mbit/s links went to a second relay while the first was sending them | A relay's word on its wait counts up to twice the time that the chunk took to reach it | 7% fewer live bytes over eight seeds |
| The same records were sometimes pushed again whole | Waiting while any peer reports a long wait | None. Dropped |
| Hubs waited for resends from an origin that had died | No grace just after a link ends | `hub-dies`, the worst p99 of twelve seeds: 456 ms, then 335 |
| With round trips of 4 s, a backlog used a tenth of the link | It may wait a 25th of a round trip for the uplink | 8 MB in 375 s, then 283 |

## A very thin link

We had blamed [the first pulls](bugs/first-pulls-flood-thin-link.md) and [the senders' least windows](bugs/j32-many-senders-overflow-a-downlink.md). Counting what arrived
showed a third cause: reports, and the acknowledgments of the hub's own. No sender can know that it is one of nineteen, so the hub now tells them
how far apart to keep their reports (`ThinDownlink`). It takes its link for full also when most packets follow a lost one, since paths that begin on a full link take its queue for distance.

| A hub of 20 lacks 1 MB | 512 kbit/s | 256 | 128 |
|---|---|---|---|
| Before | 1.9 to 2.0 | 2.2 to 2.5 | 3.7, or not in 300 s |
| Windows below one packet, for all records | | 3.9 | |
| That, and senders space reports by their window | | 4.1 | Not in 300 s |
| That window, and the hub asks for the spacing | 2.9 | 2.7 | 2.8 |
| The spacing alone, and few reports on a new link until its first echo | 1.5 | 1.5 | 1.8 |
| The spacing, and small windows for long streams of bulk only | | 1.8 to 2.1 | |
| Kept: the spacing alone | | 1.7 | |

Small windows stop resends, but a packet that is dropped ahead of the link costs the link nothing, and a sender that has slowed down leaves it idle. So none was
kept. The wait for a first echo was dropped, as it upset `LossTest`. With eight hubs and 64 kbit/s, a catch-up that did not end in 300 s takes 2.2 to 2.9.
With twenty, it still brings only a third to two thirds of the megabyte in 300 s. That would take fewer links for each hub.
