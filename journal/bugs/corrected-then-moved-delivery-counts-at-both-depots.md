# A delivery that was corrected and then moved counted at both depots

Status: fixed

**Found by.** A tester of the change that [frees a mended waybill's number](../mended-waybills.md). No release had the bug.

**How it showed.** The office corrected a phone's delivery from 100 to 90, and the phone's edit then moved it to another depot.
Both depots had 90 in no doubt, so a take from the empty one was a go.

**Cause.** The edit's 0 gave way to the correction, as if that were the number's true owner. Only an amount that the name had before made a conflict.

**Fix.** It is a `name_conflict` also if the counted add corrects the moved one, in at most 8 steps. The merge, the hub's index and the checker have the rule.
To doubt every corrected add was simpler, but would doubt the true owner as soon as its amount is mended.

**Tests.** `EditedDeliveriesTest.aCorrectionIsInDoubtOnceItsDeliveryHasMoved`, and two cases in the transcript `mended.txt`.

**Cost.** Nine corrections in a row still hid the move, until the rule on [deliveries](../deliveries.md) replaced this one.
`EditedDeliveriesTest.noNumberOfCorrectionsHidesAMove` failed before that with 9 and with 40, also for a mended number.

[A second case](another-item-frees-a-disputed-waybill.md) had the same cause.
