# A trial of the core after the speed changes

The build was 079d303f, on four cores of a shared machine, for under an hour. The changes to the protocol, the hubs and the transport since 4a2463d3 were read first. No bug was found.

## The independent checker

It got two new faults. One makes every uplink thin during a burst. The other restarts a few cut-off hubs that hold an unsaved backlog. It also got a rolling upgrade.

| Run | Hubs (behind NAT) | Faults, with upgrades | Records acknowledged | Reads | Decisions | Result |
|---|---|---|---|---|---|---|
| This build | 7 (3) | 18 | 9,121 | 3,283 | 120 | One false alarm |
| This build, with a power cut, full disks, wrong clocks and 15 ms links | 8 (2) | 28 | 17,890 | 5,275 | 151 | Passed |
| From 0.5.0, a hub at a time, then level 0.5.1 | 7 (2) | 28 | 58,938 | 6,332 | 441 | One `take_twice` |
| The same on 15 ms links, with a hub replaced, one moved and a unit revoked | 7 (2) | 29 | 12,667 | 6,354 | 571 | Passed |

The false alarm was `survives`. An order to erase arrived while a decision was being answered, so the unit left the reasons out of its reply, as it is meant to. The checker compared them with the stored record, which was there. With only the terms compared, the same history passes, judged without the JavaScript checker.

The `take_twice` was at a unit of 0.5.0 whose outbox had been wiped. It overrode with no hub, under a ref that it had used before, on the same key. Limits lists the like for another key. No sum differed from the model's. It was not tried with a unit of this build.

## More records

A new script had four units each add 1 to its own key, and checked every answer: a complete one has all that was saved before its time, none goes back at a hub, and one root has one answer. The faults were a blackout, a wiped hub, islands that restart with backlogs, uplinks of 2 to 4 Mbit/s beside a hub that catches up, and paused hubs beside one that is 80,000 records behind. Some records had 1 MB.

| Hubs (behind NAT) | Of 0.5.0 at the start | Records a second, before bursts | Records | Answers | Slowest recovery |
|---|---|---|---|---|---|
| 7 (0) | None | 800 | 543,175 | 907 | 6.0 s |
| 9 (3) | 5 hubs, 2 units | 1,000 | 429,647 | 1,075 | 14.4 s |
| 5 (1) | 2 hubs, 2 units | 10,000 | 1,560,331 | 465 | 10.8 s |

All held, no process exited, and every hub ended with the exact sums.

In ten hubs, three of them behind NAT, islands of one to four hubs accepted 9,003 records from a unit that was then killed for good. The islands restarted, lost or paused their carrier, or had one link to the rest. In all six cases every running hub had all the records 10 to 20 s after the heal.

## A run that says little

A scenario with 14 hubs, 300 units, uplinks of 8 Mbit/s and a hub that withholds overloaded the cores. It lost none of 27,733 records. It had 35 violations of `refused_in_partition`, while restarted hubs were not yet listening, and a stall of 77 s. In the simulator it has no violation, and its longest stall is 34 s, against 59 s with 0.5.0. That is over the judge's limit of 5 s, and its cause was not looked into.

## Leads, from reading only

- A proof that steps back to spare a straggler can be only just within a reader's `max_age_ms`, and so be `provisional` when it is labelled, though fresher evidence is at hand.
- A hub with `W` direct peers or fewer measures its gap by the peer that is furthest behind. So a hub behind NAT that rejoins beside a wiped public hub goes on taking pushes.
- If under a third of the peers hold the history, as after growing from 3 hubs to 20, a hub that restarts pushes all of it and declines pulls. That catch-up was not timed.
- The count of exposed plain records in `status` comes from the index, which a lagging hub may put off for 50 s.
- A helper of 0.5.0 keeps the chunks that it is told to drop, which can fill its 4 MB for unfinished messages from one neighbour. The runs did not show whether helpers were used.

Not tried: more than 14 hubs, thousands of units, twelve hubs destroyed, forced changes, forked rosters and rot.
