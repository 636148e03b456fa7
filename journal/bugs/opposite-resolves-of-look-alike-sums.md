# Look-alike sums that are resolved in opposite directions

Status: open

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A lead, shown only on hand-made records. `A` is 100 and `a` is 50. One unit resolves `A` to
100 while another resolves `a` to 100. `A` ends at 0 and `a` at 50, with no doubt.

**Cause.** Corrections are paired by the records that they supersede, or by their names. These supersede
nothing, and their names hash different answers. Two resolves of an overdrawn sum with a delivery between them
should escape in the same way.

**State.** Not attempted, for lack of time. Naming a correction by how many corrections of the sum it had seen
would pair any two that did not see each other, but `resolve` has no cheap way yet to learn that number.

**Test.** `DoubtRulesTest.lookAlikeSumsThatAreResolvedInOppositeDirectionsAreInDoubt`, expected to fail. There
is no script.

**Cost.** None. Until it is fixed, let one unit resolve each sum.
