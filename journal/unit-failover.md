# When a unit changes hubs

## The problem

A paused hub, a hub that withholds receipts, a partition and a slow link with a backlog all look the
same at first: nothing is saved. The first two call for another hub at once. In the last two, changing
hubs only wastes the link.

## Design

No fixed timeout fits both a 20 ms link and one that takes 16 s to carry a 1 MiB record, so none was
tried.

- **Two timers.** One runs from sending to `Accepted`, and catches a paused hub in about a round trip.
  The other runs from `Accepted` to saved, and catches a hub that is cut off or lying. Each follows the
  usual time and its spread, as TCP's does.
- **Dial before leaving.** The unit goes on using an overdue hub until the next one has answered.
- **Patience doubles** with each change that saves nothing. In a partition every hub fails alike.
- **The window follows delay.** It shrinks when answers queue, so a backlog waits in the outbox and
  not in the socket, where it would look like a stall.
- **The new hub says what it has,** and the unit sends only the rest. A link that drops every 20 s
  still finishes.
- **Receipts are kept across hubs.** Two sides of a partition can add up to a save.
- **Only a saved batch is progress.** Counting each new receipt would let a liar hold a unit by giving
  one at a time. A hub that drips whole batches is left after a minute of slow saves.

## Figures

One real unit and outbox, on a simulated clock with scripted hubs (`FailoverTest`'s rig), at commit
`2b4e6de`. The round trip is 20 ms, and a hub takes 100 ms to gather receipts. There is no loss.

| Case | Result |
|---|---|
| No fault | Saved in 120 ms |
| The hub closes the link | 180 ms |
| The hub is paused | 530 ms |
| The hub accepts and never gives receipts | 850 ms |
| The home does that for 10 minutes | 6 of 518 records delayed |
| No hub can save for 5 minutes, at a record a second | 19 dials, and each record sent once |
| A 3.07 MB backlog with a 1 MB record, at 0.5 Mbit/s and 140 ms | 50.5 s against the link's 49.6 s, with no change of hub |

## What these figures missed

The rig has one unit, and its hubs have no limit on CPU. In the first run of `one-machine-peak.json`, on
an overloaded machine, every hub was late at once, and the units failed over in a storm. The handshakes
took CPU from hubs that were already short of it. A false alarm is cheap for one unit and not for 900.

The allowance for a large record assumed 128 kbit/s and never grew. Through a 64 kbit/s TCP proxy, a unit
gave up on a 1 MB record after 0.6 MB, four times running, and all its later records would have waited behind it.
The allowance now doubles with each miss, and the second try saved the record, 200 s after the first began.
A scenario with that cap passed even before the fix, probably because the emulator still delivers what it has
taken from a socket that closes.

## Leaving a hub that still works

The timers learn what is usual, so a hub that is always slow is never overdue. Three rules were added, each
after a run showed the need. All of them dial before leaving.

| Seen | Rule |
|---|---|
| A hub frozen 60% of the time, or with a 5 Mbit/s uplink | The hub says that it is crowded, since only it can compare itself with its peers. It says so to newcomers too, so when all are crowded nobody moves. |
| On real machines, units stayed 40 s at hubs that answered 300 to 650 ms late, with 5 to 25 ms of lag | The unit looks around, and takes a third of the time to dial as the other hub's round trip. A queue on its own link slows both alike, so it stays. |
| The heaviest unit went home to a hub that was catching up, and waited 1.7 s | No unit moves by choice to a hub that lacks what was already saved when it dialled. |

The first version of the first rule wanted a full second of lag with no lull, and then moved the lightest
units first. A stuttering hub has lulls. Now time behind counts against time keeping up, and if saves are
late all units are asked at once. In `slow-hub.json` the worst second's p99 of acknowledgment went from 4.4 s to
0.85 s for the frozen hub, and from 3.8 s to 2.6 s for the thin one. Other changes fell between those two runs.

For a while, each look at a home that was still crowded doubled the wait for the next (b28cb69), and the
test's bound for the return went from 20 s to 45 s. The old bound was right. After 48, 96 and 360 s of
crowding, a scripted unit came home 37, 69 and 265 s late; without the doubling, 7, 9 and 5 s. It had saved
29 of 35 handshakes in those six minutes, and a look delays no record, so it was removed.

The test of shedding froze hubs in turns of 97 ms, because turns of 100 ms failed. The simulator was at
fault: it looked at its links every 100 ms, found the hubs frozen each time, and cut them. Four of six phases
failed, and none with that cut turned off. It now also looks when a machine wakes, and the test runs both turns.

All of a dead hub's units used to go to the same second home. They now take their homes in different
turns, and carry their send window along. A standby connection would save two round trips of a
failover, about 110 ms, for 900 more connections. It was not built.

## Changing hubs at full rate

With the busiest of twelve hubs killed at 10,000 records a second, units had a new hub in 260 ms, and then took 2 s to drain. That hub took their records
for a backlog, which may go at twice the rate that it has seen a unit write, and it had seen nothing. The hello now says the rate. The quote counts it too, so a
heavy unit does not move to a thin hub that is idle. Figures are from the timed simulator.

| | Before | After |
|---|---|---|
| That run's worst 10 s, p99 in ms | 907 | 375 to 647, over three builds |
| Eight hubs, acknowledgment p99, median of nine seeds | 428 | 268 |
| Four draws, p99 | 545, 616, 1,154, 854 | 464, 716, 881, 760 |

The spread is mostly whether the heaviest unit was at that hub. With ten hubs at 1,000 a second, the slowest record took 0.6 s when its hub died, 1.1 s when it froze, 1.0 s when it
omitted, and 1.4 s when it withheld. It took 2.3 s when the hub's uplink fell from 100 to 1 Mbit/s, which misses the aim of 1.5.

- **One back-off for each hub** replaced a list of shunned hubs and a back-off for the home. A failure counts only once another hub has saved, so a partition is held against none.
- **A unit asks for quotes once it has borne enough delay,** so a second too much is borne a tenth as long as 100 ms is. That replaced a least pause and a spread.
- **That alone made units chase each other in an overload:** 100 moves among 48 units, and a p50 of 5.8 s against 5.0. Making each recent round quadruple the patience gave 5.3.
- **A quote leaves out the wait that most hubs share.** Others' p99 during a backlog's release went from 531 to 442 ms.
- A first guess of 20 Mbit/s for a unit's uplink, and not 4, gained nothing.

Units are [spread over their homes](spreading-units.md) only by quotes.

## Whose word a unit waits on

`eclipse.json` [failed its check](bugs/two-liars-hide-a-sound-hub.md). Every rule for leaving a hub rested on something that the hub controlled:

| What a hub did | How long it kept the unit |
|---|---|
| Asked for patience | 15 s |
| Slowed down gently, so that the unit learned to wait | 10 s, and the same again at the next bad hub |
| Was the third bad hub, or a later one | Twice the one before, up to 30 s |
| Saved a batch now and then | 60 s |
| Asked for old records | Until it had them all |

Lower limits would not do. An honest hub in an overload does all five, and units that left it would only add handshakes. From one hub the two cannot be told apart, so
the unit now asks the others. `Patience` keeps, for each **other** hub, how long a wait must have lasted before that hub is worth going to:

- Unknown, it is 750 ms or six round trips, or somewhat more if the unit's quickest saves are long. With three round trips, the small thin-links scenario had an acknowledgment p99 of 2,482 ms against 2,380, over 21 seeds.
- Once it has been asked, it is twice its quote, plus the patience that it asks of a newcomer. A liar can thus only keep units from itself.
- Once it has been tried in vain, it is twice the longest wait so far. So the first round of hubs is quick, and a partition doubles the wait at each later move.
- After three offers or five tries, the rest are taken to be no better. All is forgotten after 15 s, or longer if the trouble lasts.

That replaced the learned timeout for saves, the excuse for them, and the minute of slow saves. The learned timeout for `Accepted` stays, since it finds a frozen hub in 350 ms.
`BadHubsTest` has every pair of seven faults on a 100 ms link, each under 1.5 s for each bad hub.

**What no rule can do.** A hub can take a large record as slowly as a thin link would, or a backlog at a thin link's pace. Only sending it elsewhere too would tell, and on a link that
really is thin that doubles the time.
