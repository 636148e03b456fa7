# Files on thin and breaking links

**Problem.** Four scripts showed a photo that never crossed a hub's link of 64 kbit/s, or one that hung up every 12 s. They had three causes in common.

1. A column of 128 KiB was one message. Nobody saw it move, and a break or a wait of 60 s lost it.
2. Slowness was always blamed on the peer. So more peers were asked, and they divided the link.
3. A break failed every request, and with it the check or the spreading that the request was part of.

`ShareLinkFaultsTest` was written first. It draws a link of 8 to 512 kbit/s, which in two runs of three breaks every 8 to 40 s, for up to two minutes. A file must leave, be fetched, reach a hub that was away, or be handed over. The link may carry twice what is needed, and be up four times as long. The old code failed 29 of its first 48 runs.

## What was built

| Part | Rule |
|---|---|
| `ColumnFetcher` | Asks for what that hub delivers in 4 s: 8 KiB at first, and whole columns on a wide link. Each break halves the size and that time |
| `ShareContext` | A piece, a check or an offer is sent again after a break. A wait begins anew with each piece, and stretches up to 16 times for a hub whose answers came late |
| `LinkTurns` | A transfer begins if all would end within 30 s at the rate that the link has shown. Otherwise one is tried after a wait, with another peer, and gives way if it only slows the others |
| Rivals, in `StripeSupply` and `Dispersal` | Of two hubs that do the same work, one is stopped once the other is both further on and faster to end. So a hub that trickles is passed, and a thin link pays one piece for the question |

A reader of a file, and `ingest`, used to give the hub two minutes for a stripe or a spreading. They now wait up to a day, while the hub passes probes. [A unit's own link](bugs/redialling-modem-restarts-photo.md) has its own page.

## Options

| Option | Outcome |
|---|---|
| A longer deadline | Only moves the rate at which nothing ends |
| Resuming a large message in the transport | The repeat often goes to another hub. It would not show progress to the asker either |
| One request, answered by many small messages | No round trips, but a rival could not be stopped, and a route signs and queues each message. Rejected on paper |
| Asking the transport whether the link is full | Its measure of the downlink's queue needs several busy paths, and records can keep a wide link full. Rejected on paper |
| Fail at a break, keep the pieces in a cache, and begin again | After a break other hubs offer other shares, so progress scatters over all that a hub lacks. Rejected on paper |

## Wrong guesses

| Step | Runs that failed, of 48 | What was wrong |
|---|---|---|
| Pieces, rivals, and turns with no giving way | 7 | At 32 kbit/s and calls of 9 s, each call began with three new hubs at 8 KiB, and none of those pieces arrived. A break now makes the first piece from any hub smaller |
| With that | 2 | Eleven hubs repeated 33 waiting offers at each new call, which filled it. An offer that has not moved is now repeated at doubling waits |
| With that | 1 | At 8 kbit/s, comparing shares took over a quarter of all bytes. A hub whose every peer is slow to answer now rests between comparisons |

I thought that three or four transfers at a time would do no harm, since none is wasted. On real hubs [that still gave no share in time](bugs/returning-hub-on-a-thin-link-never-gets-a-share.md).

## Costs

- One new message, which hubs use from level 0.5.1. Below it they ask for whole columns, with the same waits and turns.
- A hub that answers late on purpose can make each comparison of shares take 64 s, where it could make it take 4.
- On an idle hub, the first files spread to a few keepers at a time, until the link has shown its rate.

## Not settled

Seeds 1 to 24 pass. Seeds 25 to 32 gave no verdict in 130 s of real time. Two stack dumps showed hubs at their usual scrubbing, so virtual time was passing. It may be only a thin link with long breaks, which takes virtual hours, or a transfer that does not end.

Seeds 25 to 32 of `ShareLinkFaultsTest` once gave no verdict in 130 s. They are only long: seeds 25 to 40 all pass, in 212 s on a busy machine.
