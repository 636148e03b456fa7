# Mending the timed simulator

A review of the stalls listed the ways in which the simulator differed from real hubs. **None of these changes is a gain of the product.** Each figure is 0.4.1's flow control,
with that one change and without it.

| Fault | Mend | What it changes |
|---|---|---|
| Packets in a link's queue took room in the socket | `ReceiveBuffer` counts only those that have arrived (3cd50d05) | `rejoin-12`: from 1.60 times the least time and 1.30 times the bytes, to 1.32 and 1.10 |
| One steady CPU factor for all hubs | The event `slow` gives each hub its own share, and stops it for the rest of each 100 ms, as a control group does | Nothing, unless a scenario asks |
| Units had free CPU | They pay for events, packets, signing and checking, on one warm core | Small `thin-links`, median ack p99 of 72 seeds: 2,117 to 2,235 ms, which is near the noise. Eight draws of crowds: a median hangover of 10.0, then 10.3 s |
| A handshake was only a wait | Each end pays 0.7 ms, newest first. Its 1,400 bytes each way wait in the links' queues, and a full queue costs a second | The same p99: 2,117 to 2,543 ms. The crowds: 10.0, then 10.2 s |
| The index could lag for ever | Commits wait while it is 20,000 records behind | `overload-cpu-4x`, one run each: normal again after 149 s, then 205. Goodput in the surge 779, then 812. Calm runs are the same to the digit |

The cost of a handshake is from one real run. A cold hub's `handshake` thread took 2.5 and 2.8 ms for each of about 200 returning units, and a cold simulated hub is four times dearer than a warm one.
The bound on the index is a guess. A real index may lag much further, but the collector, which is in the same cost, may not.

## A test's limits were changed

**Two bounds of `LatencyGateTest` were raised** with these mends (8574b8d3), both for `thin-links`. The product was the same before and after. Each figure is the median of seeds 1 to 72, in ms.

| | Before the mends | After | Ratio | Old bound | New bound |
|---|---|---|---|---|---|
| Report-to-proof, p99 | 2,107 | 2,527 | 1.20 | 2,280 | 2,735 |
| Acknowledgment, p99 | 2,117 | 2,499 | 1.18 | 2,140 | 2,525 |

Nearly all of it is the handshakes of the units that return, which now wait in the thin links' queues. So 0.4.1 has the same room under the bounds as before. An independent review accepted that, and asked for the old bounds back if the
new flow control meets them. At f54eb13e, nine seeds gave 2,234 and 2,218, which misses the second.

## What went wrong

- **Handshakes before time zero were charged at first,** oldest first. Three small hubs with 10,000 units then saved nothing. A real run connects its units before it starts, and a real hub takes the newest first for just that reason.
- **The review asked to give the compilers their low priority.** They have none. `hub.options` sets `CompilerThreadPriority=0`, which is the usual one, and only the index and sampling give way. The model was right, and was left.
- **Tests of one seed pass by luck.** Each mend drew them anew, and three failed for a while. Over twelve seeds, before any of the last three mends, `aHubKeepsSavingThroughItsPeersThinDownlinks` would have failed three. Its twin,
  which was expected to fail, then passed.

## What is still kinder than real hubs

A cold real hub at 200 records a second used half a core, a third of it for compiling. Hubs that share cores with each other or with other programs cannot be simulated, only hubs with a fixed share.
Pings are never queued or lost, so a link that is full is never taken for dead. A start takes 1.7 s whatever the hub's share of CPU.

## Running the real loops

`HubLinks`, `HubSite.Program`, `VirtualPort`, `UnitLinks` and `UnitSite` copy what `hub.net`, `NodeLoop`, `Driver` and `CircuitLink` do, and `lab.lean` is a third copy of the unit's side. Each change of a loop is made two or three times.
This is a plan from reading them, and none of it is tried.

1. **Three seams.** A clock, which `HubParts` has, though `Port` reads `System.nanoTime` itself. A serial executor with timers, for which `Processor.Worker` and `Alarm` are the simulated side. And a network that gives
   datagrams, and connections that are already authenticated.
2. **`Port` first.** Part its round (read, poll, rest) from its thread and socket, as `ProofBuilder` was. `VirtualPort` then shrinks to the socket. This is where the two copies of the 32 MiB hold and the rest between rounds are.
3. **Then `NodeLoop`, `PeerLink`, `PullQueue` and `Dialler`.** They run on Netty's event loop, and use its channels for time and for back pressure. TLS should stay outside the seam: it is not deterministic, and would be most of a run's time.
   That leaves the switch between UDP and TLS unsimulated, unless the seam's connection is a modelled stream with its own retransmission.
4. **The unit last.** `Driver` takes a lock on whichever thread has an event, and `LinkRunner` blocks two virtual threads for each link. Both must become tasks on the executor. `lab.lean` already is that, so it is the one to promote.
5. **Costs** are charged inside the copies today. They would move to the seams: for each task, datagram and message, by its type.

One seed must still give one run, so every map that the loops walk needs a fixed order, and every random choice the run's generator.
