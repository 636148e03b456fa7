# A hub that is far behind, and its units

## The problem, and how we knew

In a `crowd.json` on sixty machines, [the busiest unit had no save for 92 s](bugs/slow-return-and-crowd-on-sixty-machines.md). We first took that for units that would not leave a starved hub.
The run's trace said otherwise. `u0` can reach `h0`, `h1` and `h2`, and all three were behind, as were 15 to 22 hubs in all. It had nowhere to go. With one starved hub, simulated units left in 3 s.

So the question became why a hub that lacks CPU for the whole stream saves nothing of its own. There were four causes.

| Cause | What the traces showed |
|---|---|
| Receipts waited behind other hubs' records | One line held both, and it was 2 to 16 s long. So were the hub's timers, and with them its view of its own lag. It went on taking pushes |
| Pulled answers passed that line | The line had one turn of 10 ms in each pass of Netty's loop, and plain tasks may run for a second in a pass. While `h0` pulled, its handshake thread used under 10 ms a second for 25 s, and its figure of lag stood still. `u0` seems to have had no link from second 120 to 180 |
| Its units' messages passed everything | At a quarter of the CPU that it needed, a hub took no message of a peer for 20 s. It accepted, and saved nothing |
| A unit believed an old offer | In a general overload two hubs offered 22 s. The unit then bore 20 s with no answer, while they had a lag of 4 ms |

## What was built

- **One inbox, and one order** (`WorkOrder`), on real hubs and in the simulator. While the hub is under 250 ms behind, work is done as it came. Beyond that, each kind of work waits in proportion to a weight: 1 for accepting, 2 for receipts, inventories and timers, and 32 for other hubs' records.
- **An offer holds for 4 s.** A unit that has waited so long asks again, on links that it has kept, and then after half of its wait each time. It still moves only if it has waited longer than the new offer.
- **A quote counts no more than a second of lag.** Two starved hubs quoted 10 to 40 s, and units went back and forth as that swung.

## What each step gained

Real processes on four cores, one run each unless there are more figures. Six hubs and 400 units write 1,000 records a second, and a unit reaches two hubs. From second 15 to 50, `h0` and `h1` have 0.12 of a core, where they would use 0.5.
The simulated case is the same with 0.08 of a core.

| Build | Longest stall, s | Acknowledgment p99, s | Longest wait to be accepted, s | Simulated: stall; p99 |
|---|---|---|---|---|
| As it was (69fe53b3) | 22.8 | 30.9 | 4.2 | 36; 35 |
| Pulled answers in the line, and receipts always first | 25.6 | 23.1 | 3.8 | |
| All but records pass after 250 ms | 16.8 | 21.8 | 4.9 | 8.8; 9.3 |
| And the line's length is told as lag | 12.9; beside other work 27.4, 30.8 | 22.5; 33.5, 31.2 | 12.5; 8.0, 6.6 | |
| And units wait by weight too. Turns of 100 ms; of 10 | 10.0; 11.1 | 9.7; 12.6 | 8.6; 15.0 | |

**Accepting pays for it** where a hub cannot even serve its own units: a part of its CPU now goes to their saves.

Five simulated hubs all had next to no CPU for 10 s, and then only one. In two seeds, with the new order:

| An offer holds | Longest stall, s | Hellos, in the second seed |
|---|---|---|
| For as long as it says | 34.1; 33.4 | 717 |
| For 3 s and half again of what the unit has waited | 19.0; 17.3 | 709 |
| For 4 s | 15.7; 15.9 | 719 |

Two more pairs of real runs, before and after. With 0.22 of a core for `h0` and `h1`, and before units waited by weight, the p99 was 8.3 s and 3.9.
With 1,200 units at 2,500 records a second, which filled all four cores, and only the first passing rule, it was 56 s and 16.

## What lost

- **Fewer inventories for a hub that is far behind** (b28134d8). In `twelve-lost.json` with a quarter of a core for each hub, the median hub held 9,941 records at second 29, against 6,161. But 25 units were not accepted in time, against 3. That is one run each, and the first was cut short.
- **Gathering by the hub's own lag,** where that is 8 or 3 times the median's. Simulated stalls were 8.7 and 7.8 s against 8.8, and one real run had 14.3 against 8.2.
- **A figure of lag that falls only as fast as time passes.** It gave that 8.2 s, but an idle hub's ticks are few, so it still told of 4 s of lag 14 s after it had caught up.
- **A unit that believes its hub for 3 s when that says that most hubs lag.** One seed had a stall of 19 s either way.
- **Passing after 100 ms:** 8.2 s against 8.8, which is chance. The longer time leaves the peak as it was.

## Wrong guesses

- That 57 hubs had room, and units only had to move.
- That receipts alone had to go first. One log then stood still for 25 s beside others that were saved, we think because its recovery went by inventories that were 10 s old.
