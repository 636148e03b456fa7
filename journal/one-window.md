# One cursor for each log, and one window that only saves open

## The problem, and how we knew

Release 0.4.1 lost nothing, but once it fell behind it stayed behind. A review traced four stalls to one fault. A record is of use to a
peer only after all earlier ones of its log, yet a hub pushed its *newest* records, at a pace set by *estimates* of queues. Nothing tied
sending to saving. After one hole, a link filled with records that saved nothing. And since intake followed the peers' lag, a hub that had
room held its units back. Two rounds of exceptions ([accepting-and-pushing](accepting-and-pushing.md),
[sharing-a-full-uplink](sharing-a-full-uplink.md)) had each mended one case.

A prototype had shown that cursors and a window end those stalls. This is the design that was built from its structure. All figures
are from the timed simulator, and most are single runs, so a difference of under a fifth in a p99 means nothing.

## The design

| Class | Job |
|---|---|
| `Admission`, `BacklogRation` | Accept by the hub's own disk, cores and downlink |
| `LogCursor`, `LogCursors` | How far each branch has been sent |
| `LogTurns` | Whose turn it is |
| `SaveWindow`, `WindowGauge` | How much may be under way |
| `LogSender` | The next runs, from memory or from the disk |
| `LogRecovery`, `PeerListings` | The one rule for overdue receipts |

Gone are `IntakeControl`, `IntakeRate`, `HeldUnits`, `BacklogPush`, `LogRelease`, `Pushes`, the uplink's gate, the five exceptions in
`Admission`, and asking and pushing again in `UnitService`. Nothing on the wire changed. A run that no head ends, as when it is read from
the disk or cut to fit a turn, goes in an unnumbered bundle with an ask behind it, which 0.4.1 understands.

The bundler *pulls* from the cursors when a bundle is due. So there is no second queue, and a flight is timed from when it really left.

## What the first version gained by itself

The old pacer and the old units, so these are the hub's changes alone.

| Case | 0.4.1 | Cursors |
|---|---|---|
| Thin downlinks: the quiet unit's longest wait | 50 s | 2.8 s |
| A fork shorter than the branch that was left: records saved in each 5 s, of 850 | 0 | About 300, and 860 after the fix below |
| Six starved hubs in a partition | `refused_in_partition` | No violation |
| 1,200 of 1,500 units return: their backlogs, p50 / p99 | 7.3 / 11.3 s | 1.0 / 1.4 s |
| The same: p99 of those that stayed | 159 ms | 366 ms |
| All hubs lose power for 5 s: longest stall; until normal | 17.8; 16 s | 8.7; 10 s |
| Uplinks at twice their capacity: light units' p50 / p99 | 3.2 / 11 s | 1.1 / 4.7 s |
| Downlinks at twice their capacity: records saved a second | 699 | **418** |

## Choices, with what lost

**The signal that shrinks the window.** The least queue of a round, as in CoDel, was the first choice. Downlinks swung between 2 and
250 ms within a round, so it saw nothing while they dropped packets. The mean of a round took the light units' p99 at full downlinks from
3.3 to 1.9 s, and at full uplinks from 2.1 to 1.2 s. Lag still goes by its least, since a pause is no queue.

**How hard to cut.** At full downlinks, cutting by half of the excess saved 628 records a second, by all of it with a target of 40 ms 559,
and by 1.2 times from what was in flight 484. Half stayed.

**The floor for starved cores** came from the prototype: small windows make dear bundles. I first let it override every signal. A cold hub
then kept 256 kB in flight into links of 5 Mbit/s. It now yields to a queue on a link.

**Two lines of turns.** Plain fair queueing treats 4,000 returning units as 4,000 equals, so a unit that stayed and writes ten records a
second would wait for the whole crowd. The sparse flows of FQ-CoDel would let each returning unit's first batch pass as quiet. Shortest first
starves the longer of two backlogs. None of these was built. Units that return have their own line, with a quarter of the bytes at least.

**A lower target for backlogs.** With one target of 80 ms, a hub that spread 4,000 old records took the others' p99 from 340 to 1,000 ms.
Spreading a window over the round gave 570 to 720, and a target of 12 ms with a threefold cut 320 to 430. It never cuts below half of the
first window, or jitter could starve a backlog. In a small returning crowd, the p99 of those that stayed went from 1,500 ms to about
700 by the same steps, against 580 in 0.4.1, which took twice as long over the backlogs.

**Declining pulls.** The plan was to delete it, and I did. After a restart or a fork, though, a hub lists records that it has yet to push.
Peers pulled each log in another order, every hub lacked some of what its witnesses listed, and proofs took 2.4 to 2.9 s instead of 0.2 to
0.3. The old decline refused a whole log, holes included, for as long as a release lasted. `LogSender.notPushed` leaves out only what lies
beyond the first flight of a log that is moving, and nothing once that log has timed out. My first version declined only what no peer listed. Answers
then ran on past the cursor, and the holder served 300 to 600 kB/s of pulls beside its window.
The cleaner way is to leave a fork's tail unlisted, as other tails are. It does not help after a restart, and was not built.

**Skipping what peers hold** takes the word of `b + 1` peers. The hub's own listing follows any one peer's claim, so a liar that inflated
its sizes could otherwise have turned most pushes into pulls. The window opens on the quickest `W - 1` peers, the queue that shrinks it
ignores the worst `b`, and the ration goes by the most that the hub has lately taken in. So peers that save a trickle cannot slow accepting.

**The ration's share.** At twice the capacity of the downlinks, a half saved 582 records a second and a fifth 598. On the uplinks it was 767 and 780.
The share is not what limits goodput, so it stayed at a half, which accepts sooner. Its absence was not measured.

**The step that evens out hubs.** 64 bytes a round for each of up to 16 waiting logs saved 582 and 767, and 256 for each of up to 32 saved 637 and 797. Backlogs
keep the small step. Sparing them their lower target on starved cores gained nothing: 13 s against 14 to recover from a power cut.

**Copies at the peak.** In the eight-hub copy of the peak the median p99 of eight seeds had risen to 340 ms. I blamed the first window, but 512 kB in place of 16 changed nothing.
With the new rules the units start at their homes, so one hub takes 40% of the load, and its pacer overrates an uplink that has never been full. `CopyBudget` now heeds the queue
in the uplink itself: 290 ms with a weight of 2, and 282 with 5. With 5, a hub near its limit stopped saving in one hop, so it is 3.

## Where it stands

With the new pacer and the new rules for units too, which 0.4.1's runs lack, as they lack the simulator's later charges for units and handshakes.

| Case | 0.4.1 | Now |
|---|---|---|
| A copy of the peak with 15 hubs and 12,000 records a second: report to proof; CPU for each record | 175 / 227 ms; 62.1 µs | 177 / 228 ms; 62.1 µs |
| 1,200 of 1,500 units return: those that stayed; the backlogs | 94 / 159 ms; 7.3 / 11.3 s | 95 / 132 ms; 0.9 / 2.1 s |
| All hubs lose power for 5 s, on slowed cores: longest stall; until normal | 17.8; 16 s | 8.8; 14 s |
| Uplinks at twice their capacity: saved a second; longest stall; light units | 773; 7.1 s; 3.2 / 11 s | 797; 1.9 s; 1.5 / 4.1 s |
| Downlinks, the same | 699; 9.3 s; 4.5 / 23 s | 637; 1.6 s; 1.8 / 5.7 s |

## What remains

[Goodput in a surge](goodput-in-a-surge.md) has what was later done about overload.

- **Overload still fails the judge of waits,** in five draws of five, by `fair_share` and `accepting`. Where downlinks are full, units take 60 to 90% of each with what they
  send, whatever the ration says, since each may always have 32 KiB unanswered. That queue is not the windows' doing, yet they shrink to 4 to 10 kB for it, and the pacers to
  30 to 60 kB/s. The next things to try are a credit below 32 KiB, and a floor for the window while units cause the queue.
- Goodput at full downlinks is 91% of 0.4.1's, and about 80% of what the links carry. Light units are well over their target of 1 s.
- A hub that alone holds a backlog [starts slowly](bugs/backlogs-beside-units-that-stayed.md).
- Four times the capacity, the CPU's curve, `blackout-20`, and the power cut and the crowd on real processes were not run with this design. So neither was the gain of
  `ReceiptSigner` looking only at logs that have grown, for which the simulator charges nothing.
- A cursor's state is checked by scripted tests, and not by the fault simulator in every run.
- The loops that remain have not been switched off one by one. `FeedingChoice` and `CutOff` overlap most.

## Wrong guesses

- **That forks needed only a cursor.** A run that comes early on the shorter branch of a fork is no `GAP` but a `MISMATCH`, and was thrown away.
  Relays reorder bundles all the time, so every second window was lost. Such runs are now parked like any others.
- **That pacing was harmless.** A record of 1 MB in a window of 4 kB ran up a debt of 40 s, and so did quiet logs that passed a full window.
  Hubs sat idle with full queues, and overload was worse than in 0.4.1. The debt now ends half a round ahead. The trace said `receipts`, which
  sent me after timers first; a log with nothing in flight now says `turn`.
- **That the usual time of a save could be an average.** Flights that had waited out a cut of 5 s raised it to 3.6 s. Rounds and the pace went by it, so the hub
  sent next to nothing for 8 s more. One quick save now brings it down, and the pace never goes by more than a save may take.
- **That the least time of a save could creep up by 1% a round.** Behind a queue that nobody measures, the window crept with it. It now rises
  only while little is in flight.
- **That timeouts could follow the time of saves.** One large record made them 80 s. Large records are not timed. A flight is lost once the
  transport has let go of it, no relay seems to hold it, and nothing has arrived for twice the usual patience.
- **That a timeout should double three times.** A hub whose pushes had been lost then came back 8 s late, and its unit had left. It doubles once.
