# Telling hubs that have no link of the roster

## The problem

Present hubs do not link with retired ones. So `R` retired hubs that start from old disks would prove their stale copy to each other, unless someone told them.
Two fixes had dealt with that: [a refused hub asks for the roster](bugs/forced-out-hubs-keep-saving.md), and [present hubs call former ones](bugs/retired-hubs-that-know-no-present-hub.md).

Both were classes of the hub with their own sockets, threads and sleeps, so the fault simulator could not run them. It had a stand-in that was kinder than the real thing. About once a second, one hub
handed its roster to every former hub at once. Nobody ever asked, and after a forced change the simulated administrator told each old hub by hand. Claim 2 thus rested on code that no seed had reached.

## Options

| Option | Verdict |
|---|---|
| New events and effects of `HubNode` | No. It needs nothing from the node but the published view, and every driver of a node would have had to learn the new effects |
| Messages on the ordinary links | No. These hubs have no link, and the wire to 0.3 would change |
| **A small state machine of its own, `RosterExchange`** | Chosen. It takes views, refusals and the time, and returns calls to make. `RosterCalls` makes them on sockets, and `SimRosterCalls` on the simulated network |

The wire is as it was. One rule changed. A hub used to pick the next former hub at random, so there was no longest wait for a check to hold it to. It now goes through them in a shuffled round.

The hub had used the unit's connector for these calls. The framing is now `TlsLink` in `io`, and `hub` needs `client` only for its tests.

## What the simulator checks

After a forced change, the old hubs must hear of it from the present ones. The administrator tells only those that no present hub can reach or has heard of. A third of the seeds end by
starting the retired hubs from disks that were copied 2 s into the run. Each must hold the present roster within the longest wait, which is a minute's pause, a timeout and two rounds. Its reads are then checked like any others.

To see whether that can fail, seeds 1 to 98 were run with parts of the exchange turned off:

| Turned off | Seeds that failed |
|---|---|
| Nothing | 0 |
| The calls to former hubs | 6 |
| Those, and the calls after a refusal | 16 |

Seeds 7000 to 7998 then found no fault. In them, hubs got the roster 1,835 times by asking, and 1,272 times from an offer. So the path that had never been simulated was the commoner one.

**A mistake in the first check.** It waited only until each hub knew of its own retirement, and the figures above are from that version. One seed then brought back the hubs of two past epochs. A hub of the first knew that it was retired, but not that its
successors were, and it proved a stale copy with inventories that they had signed before they were told. That is the documented limit, which the check had taken to be over too soon. It now demands more: every hub must get the whole roster.

## What it leaves out

A simulated call is one step, which succeeds or times out. The frames of a call, and the limits with which `RosterInbox` guards against strangers, are tested only on real sockets (`FormerHubsTest`).
So are hubs that have moved, since the simulator finds a hub by its key. Until a call gets through, old hubs do prove a stale copy. `RosterExchangeTest` shows that too, and it stays in [the limits](../docs/reference/limits.md).
