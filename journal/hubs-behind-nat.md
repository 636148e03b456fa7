# Hubs behind NAT, and the units at them

This follows [cutting-off-a-slow-peer](cutting-off-a-slow-peer.md), which had open hubs push records on to hidden ones. Figures are from the timed simulator and are single
runs, unless stated. A number such as 733 is a draw of `muster sim waits`.

## The problem

Nineteen of the 120 `nat` draws below 1,200 stalled or recovered late. We had guessed that units stayed at a faded hub where the ideal would move them. That was wrong in every
draw that we traced: a hidden hub's units can reach no other. The traces showed five causes.

| Draw | What the trace showed | Mend |
|---|---|---|
| 733, 503 | An open hub got a hidden hub's bundles, and never signed. Its uplink had once been full, and the hidden hubs' never, so by their word all had more room. It left the signing to them. Each save waited for the origin to ask again | An origin that reaches any hub by a route tells its neighbours to sign. The word `Signing` existed, for busy clusters |
| 83, 1003 | A downlink of 150 kbit/s was filled by manifests. Each hidden origin sent one to every other hidden hub, though a save needed one of them | Only the quickest get it: as many as a save lacks, a quarter more, and two |
| 273, 573 | Six seconds after a hub had said that it took no pushes, bundles from before the fade were still arriving. Each neighbour had 96 kB in flight, and lost pieces go first | See below |
| 273, 573 | Then answers to pulls kept the link overflowing. The least congestion window is four packets, and two donors have more than such a link carries | To an outrun hub on a path at its least window, bulk goes a packet at a time |
| 413, 233 | The first saves after links were cut took 4 s and more | See below |

**Stale live records.** A message that has begun to leave must arrive, or the receiver's serials keep a hole. A word for "skip this" would be new on the wire, and hubs of 0.4.1 could
not read it. So lost pieces are put aside, and go one at a time beside new messages once pushes resume. The first version did that at every cut-off, and broke the rule that a slow peer
gets all up to one point. It now needs the peer's own word. By itself it changed nothing in four draws, since pulls took the room that it made. We had blamed the wrong bytes, until we
counted pieces by class at the sender.

**The rule for bulk** first held for any peer. A hub that caught up on a flapping link of 500 kbit/s then fetched 14% less, in four seeds (812 records against 943). It now holds only for
one that live records have outrun.

**Finding routes.** A link is routed around after 400 ms of silence beyond the transport's limit, and not 750, and the query leaves within 100 ms. A route now outlasts the end of the link that
it replaced; before, every pair greeted again seven seconds into a cut. That eagerness had a cost. When a hub's own link came back, its circuits answered one by one, and it routed
around the later ones, through which it then could not pull. So after a time in which all were silent, each gets 2 s.

**Long routes.** Inventories on a route were spaced by half its round trip. Distance says nothing of width, and a queue on the route spaces them anyway. It is now 200 ms.

## What each gains

`behind-nat.json` has ten hubs, of which eight are hidden. [sixty-behind-nat.json](../scenarios/sixty-behind-nat.json) has 60, of which 48 are hidden and 30 of those on satellite links.
Both cut their links at second 0, so their tails are the search for routes. Cells are report-to-proof, p50 / p99 in ms.

| Build | Ten hubs | Sixty: from second 5 | Whole run | Longest stall | Control, MB |
|---|---|---|---|---|---|
| Before | 308 / 1,355 | 1,038 / 2,169 | 1,079 / 6,219 | 7.7 s | 486 |
| Fewer manifests, and routes sooner | 307 / 750 | 986 / 1,627 | 1,039 / 5,580 | 5.3 s | 379 |
| And 200 ms on long routes | | 843 / 1,420 | 880 / 5,267 | 5.2 s | 468 |

Pulls were also paced anew between the first two rows. The sixty have about 300 proofs in a run, so their p99 is rough. Their first 5 s are the transport's 2.5 s to notice silence on a long path, and two round trips of greetings.

## A slow hub against a dead one

Twelve networks of three to eight hubs were each played three times: with one hub frozen, with its uplink at 50 to 500 kbit/s, and with its downlink so. Units could reach three hubs.
The acknowledgment's p99 with the slow hub was at most 1.3 times that with the frozen one in 21 of the 24 pairs. The other three were 1.6, 1.6 and 2.3 times, and under 2 s.
We thought of letting a hub whose uplink cannot carry its acknowledgments stop its pushes too. Two cases in twelve did not seem worth another rule.

## What is left

Where a faded hub's own units need most of its downlink, they still wait 3 to 10 s. In draw 83 they write about as much as the link carries, before any receipt.
