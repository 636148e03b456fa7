# Cancelling a truck that had arrived made stock

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** One depot sent 50 of its 100 under the ref WB-80, and another received them under that waybill. The first then cancelled the truck. The two had 150, with no doubt.

**Cause.** A cancellation looked only at the takes.

**Fix.** It looks for counted deliveries of the same kind that bear the ref, at the hub and in the unit's own outbox, and refuses unless `--despite` names each key that has one.
A delivery on the take's own key that is older than the take is left aside, since a depot may send goods on under the waybill with which they came.

| Other option | Why not |
|---|---|
| A doubt on the sum | A record on any key of the kind could then change the doubts of any other, with no id to link them |
| Search only keys that end like the take's | Keys have no fixed shape |
| Filter the kind's history by time and amount | The hub scans it all, which made [a cancellation take 20 s](cancel-reads-every-subtraction-of-the-sum.md) on one sum alone. It is used only below level 0.5, whose hubs cannot search by name |

**Tests.** `CancellationTest.goodsThatHaveArrivedComeBackOnlyIfTheirKeyIsNamed`, and the three after it.

**What cannot be known.** A receipt that reaches the hubs after the cancellation, or that a grant denies, is not seen. With no complete read, the command warns.
