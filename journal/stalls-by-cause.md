# The stalls, sorted by cause

## The problem

At 69fe53b3, 27 of the draws 100301 to 100600 stalled or recovered late. Each was traced by its cursors, circuits, relays and packets. Figures are from the timed simulator unless said.
A draw that fails was played again with other seeds before and after each change, since a mere change of timing makes some pass.

| Cause | Draws | Before, and after |
|---|---|---|
| [The first logs of a crowd wait longest](bugs/first-logs-of-a-crowd-wait-longest.md) | 100314, 100424 | Seven of twelve runs failed, and then none. That was with the rule in both lines of turns |
| [A sound relay is blamed](bugs/relay-blamed-for-a-slow-hub.md) | 100510, 100315 | The first's hangover was 12 s in ten of twelve runs, and then in one. Six others still fail, at 5.7 to 8.2 s |
| [Lost flights fill the window](bugs/lost-flights-fill-the-window.md) | 100510, 100469 | A stall of 14.2 s, and then 2.3. Knowing who was sent a flight took 14 failures of 27 runs to 10 |
| [The ends of a link disagree](bugs/ends-of-a-link-disagree.md) | 100505 | A stall of 39 s, and then 23, which is about as long as the hub has no CPU |
| A hidden hub's catch-up overflows its faded downlink | Seven of `nat` | Gaps between its packets took 18 failures of 28 runs to 12 |
| [A liar's offers](bugs/liar-holds-a-unit-by-its-offers.md) | `blackout.json` | Stalls of 16 and 9 s in a small copy, and then none over its limit in four seeds |
| Deep fades, cold cores and starved hubs | About half | [Not mended](bugs/waits-that-are-still-too-long.md) |

With nearly all of that, 18 of those 300 failed. Nine were draws that had passed, four of them of `overload`. The rule on who was sent a flight came after, and mended two of the four.

Gaps in a catch-up had [lost three times](bugs/j32-many-senders-overflow-a-downlink.md). These begin only at the least window, with loss behind a queue. A hub of eight caught up at 64 kbit/s in 1.8 to 1.9 times its
least time, against 1.7 to 2.1, and at 256 kbit/s in 1.5 both ways.

On unseen draws [no gain is shown](sixty-machines-for-0.5.md#on-one-machine). The changes were kept because each mends a traced cause and has a test.

## What lost

None of these was committed.

| Idea | Result |
|---|---|
| Watching a relay's chunk until it has left | Chunks were dealt again 10 s late, long after they had been pulled |
| A window under two packets, for all records | 25 of 60 hard draws failed, against 23 |
| Resending in order between hubs | 38 of 84, against 38 |
| Telling a hub's own uplink from its peers' downlinks by its units' acknowledgments | 21 of 52, against 19 |
| Not counting an outrun hub among the spare ones | 21 of 52, against 21 |
| Turns of one record when saves are slow | 41 of 72, against 43, and one overload stalled for 21 s. That was not traced |
| No records on a link until it has answered | Stalls after a power cut 5% shorter. Several tests of the transport failed |
| Counting a probe timeout as a loss, for the gaps | 15 of 28, against 12 |

## On real processes

Five cold hubs and 300 units shared four cores of a very busy machine, at 2,500 records a second, with a returning crowd and a fade. Every run was overloaded.

| Build | Median acknowledgment of each run, in s |
|---|---|
| Before | 2.7, 2.5, 2.4, 3.0, 8.1 |
| All changes, with offers counted once for each hub | 4.8, 1.9, 6.2, 4.7, 4.3 |
| With no change to units | 2.1, 2.5 |

Counting each hub once makes every waiting unit dial a third, so it was taken out. That is a guess at the cause, and the last form of the units' rules was not raced.

## Two tests that pass by their seeds

`CatchUpTest`'s satellite took 1.47 to 1.68 times its least over eight seeds before, and 1.49 to 1.70 after, for a bound of 1.55. The others' p99 beside a thin holder was 171 to 306 ms, and then 172 to 279, for a bound of 260.

## The eclipse

One run of `eclipse.json`, with about half of these changes, had no violation. While `R` sound hubs heard each other, the worst second's p99 for an acknowledgment was 1.4 s before second 30, and 0.45 s from 215. The target is 2 s.
Over the whole run it was 15.9 s. The judge failed it for a stall of 7.9 s, of a unit that had chosen to move to a withholder.

## Wrong guesses

- That a crowd's turns were too long. Shorter ones changed nothing, since the order was at fault.
- That the hub of draw 100312 had lost its flights. They were queued behind what it relayed, on a path that its peer's units had filled.
