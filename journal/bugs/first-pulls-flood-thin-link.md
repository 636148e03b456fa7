# A hub that returns behind 64 kbit/s spends its first minutes on copies of the same records

Status: fixed

Nothing was lost, and the hub said that it was `provisional`.

**Found by** an independent test of links, as a lead. Repeated on five hub processes, on a busy machine.

**How it shows.** The hub lacks 1,000 records of 1 kB, which its downlink could carry in little over two minutes. It stored the first after 82 s and 89 s in two runs. In the longer run it had 301 after 238 s, with the link full throughout.

**Cause.** Three things feed each other before the first answer has shown how slow the link is.

- A pull of which no byte has come is given up after 0.3 s, and asked for again. A trace showed 51 pulls in 18 s, most of 32 or 65 kB. Donors still answer them.
- With no answer arriving, the hub cannot tell a thin link from withholding, so it samples the stripe and then rebuilds it. [The guard against that](thin-rejoin-stalls.md) needs a flow to measure.
- Four senders [overflow the link](j32-many-senders-overflow-a-downlink.md), so peers are lost for silence, and their half-sent answers with them.

| Attempt, two runs each | First record | Records after about 105 s |
|---|---|---|
| As it is | 82 s, 89 s | 161, 93 |
| Shrink the window whenever a pull is given up and no other donor has answered | 16 s, 73 s | 171, 120 |
| One pull of 4 kB to a donor until it has answered, and ever more patience until any has | 41 s, none | 175, 0 |

Both ended the flood of pulls, and the other two causes then filled the link. Holding back sampling as well would delay every rebuild that withholders make necessary. Neither attempt was kept.

**Fix.** Patience doubles while no donor answers, and the first pulls are small. A hub that finds its link full [asks for fewer reports](../narrow-downlinks.md), and puts off sampling.

**Test.** `FirstPullsTest.itAsksForNoMoreThanItLacks`, and `CatchUpTest.reportsLeaveRoomForRecordsOnAVeryThinDownlink`.
