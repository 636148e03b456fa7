# Look-alike sums that are resolved in opposite directions

Status: fixed

**Found by** the independent test of dispatch at f41f734, as a lead.

**How it showed.** `A` is 100 and `a` is 50. One unit resolves `A` to 100 while another resolves `a` to 100. `A`
ends at 0 and `a` at 50, with no doubt. Two resolves of an overdrawn sum with a delivery between them escaped too.

**Cause.** Corrections were paired by the records that they supersede, or by their names. These supersede nothing,
and their names hash different answers.

**Fix.** A correction [says what it saw](../what-a-correction-saw.md), and is in doubt with any correction or undo
that it missed. `resolve` also ends the doubts of each look-alike sum that it empties. They would otherwise stay,
and settling them would empty the key that was just chosen.

**Test.** `DoubtRulesTest.lookAlikeSumsThatAreResolvedInOppositeDirectionsAreInDoubt`, whose records now have the
blob that `resolve` writes, and the two tests after it. Each fails without the fix.

**Cost.** About 10 bytes in a correction for each unit in the sum. Two corrections that 0.2 wrote are still paired
only in the old ways, which is part of [another bug, since fixed](late-record-beside-old-resolve.md).
