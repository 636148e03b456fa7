# The loop's order on full cores

## The problem

`one-machine-peak.json` had [become several times slower at p99](bugs/full-cores-save-later.md), and the simulator's gates passed. A plain bisect misleads, since some builds between collapse for another reason.
So one build could undo each suspect by a switch. Each run is the file's first 20 s on 32 AMD EPYC cores. Pairs are p50/p99 in ms, and percentages are the share of the cores that the host took.
Each table is of one machine, and the machines differ. Compare only within a table.

## Which change

| 69fe53b3, with this undone | Acknowledgment | Report-to-proof |
|---|---|---|
| Nothing | 1,026/4,487 (24%); 475/5,038 (2%); 508/5,964 (2%) | 1,143/6,055; 741/6,475; 650/5,969 |
| The end of spacing commits by lag | 590/3,168 (9%) | 719/3,066 |
| Gathering and chores that grow further with lag | 431/4,191 | 519/3,857 |
| The short grace before a pull, made 1 s | 404/1,466 | 494/2,563 |
| 24 turns to sync, made 8 | 314/2,025 | 396/2,365 |
| **Turns of 10 ms, and units first** | **326/838** (14%) | **365/939** |
| All of those | 255/582 | 306/719 |
| 35b5f639, from before them | 224/574 | 287/877 |
| 8a1e279f | 528/1,660 (13%); 265/601 (1%) | 528/1,718; 289/709 |

## Turns, or order

| A second machine | Acknowledgment | Report-to-proof |
|---|---|---|
| Turns of 10 ms; units do not go first | 732/8,581 (3%) | 920/8,615 |
| Turns of 10 ms; one queue for every event | 620/2,031 (8%) | 867/3,944 |
| That, with units first | 800/6,031 (8%); 522/3,286 (2%) | 875/5,942; 884/6,197 |
| No turns; units first | 520/1,152 (13%) | 554/3,995 |
| No turns; as it came | 378/1,017 (1%) | 433/1,374 |

| A third | Acknowledgment | Report-to-proof |
|---|---|---|
| Turns of 10 ms; the timer waits for an empty queue | 635/4,564 (1%) | 794/8,018 |
| Turns of 10 ms; a hub gathers by its own lag too | 411/1,844 | 504/2,411 |
| Both | 454/3,454 | 668/5,333 |
| Both, with turns of 100 ms | 446/1,373 | 618/1,545 |
| No turns; units first | 390/928 (5%); 374/942 | 517/2,807; 522/2,333 |
| That, and gathering by a hub's own lag | 350/1,063 | 481/2,573 |
| No turns; as it came | 402/975 (1%) | 508/1,289 |
| [One inbox](a-starved-hub.md), with turns of 100 ms and units first | 413/906 (1%) | 602/1,685 |

| A fourth, with that inbox, for 28 s | Acknowledgment | Accepted to saved | Report-to-proof |
|---|---|---|---|
| Units first | 235/595 | 113/396 | 382/1,186 |
| **As it came, until 250 ms behind** | **168/468** | **60/187** | **270/799** |
| That, with no pacer | 179/560 | 62/215 | 280/820 |

| A fifth, as it came, in turn | Acknowledgment | Report-to-proof |
|---|---|---|
| Turns of 100 ms | 366/781 (8%); 267/604 (2%); 259/639 | 391/893; 345/939; 349/933 |
| **Turns of 300 ms** | 348/750 (8%); 252/600 (2%); 260/603 (1%) | **355/885; 335/798; 327/791** |

With that order and 300 ms, `twelve-lost` had no violation in two runs and `island-lost` none in three, though all five waited too long.
The whole of `one-machine-peak.json` then gave a report-to-proof of 222/908 in one quiet run, against a target of 150/500. The acknowledgment's p99 was under 440 ms in every second but those from 41 to 51, when it reached 1.5 s.
We take that for the disk, which had then taken about 14 GB. It was not traced.

Short turns lost in every form. Serving units first lost at the p99 of report-to-proof on all three machines that tried it. It shortens the wait to be accepted, but a hub then takes on work faster than it does the receipts that end it.

**We do not know why short turns cost so much.** They take no more CPU, and a turn that Netty schedules with no delay begins 0.1 ms later.

## Wrong guesses

- That the end of spacing commits by lag was the cause. It had looked the likeliest.
- That turns let checks and syncs pass the peers' messages. One queue for everything was as bad.
- That the timer, which used to fire only once the loop had emptied its queue, had been the better measure of lag. Restoring that changed nothing.
- That a busy unit's pacer takes a wait for the cores for a full link. With no pacer at all, only the first three seconds were quicker.
