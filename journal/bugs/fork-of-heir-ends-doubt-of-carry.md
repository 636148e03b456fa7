# A fork at the start of a carried log ends the doubt on a doubled sum

Status: fixed

**Found by** an independent test of the fixes to sums, on real processes, at 0931364d.

**How it showed.** The new device was put back from an image from before the carry, and wrote with no link. A sum of 140 for 40 lost its doubt.

**Cause.** The carry had its meaning only if it started every standing branch. That kept the index exact, and was wrongly thought to err toward doubt.

**Fix.** One standing branch is enough. The other branch's first records may then pass for copies, which can doubt a right sum. Where being a
copy ends a doubt, or the index must know it, the record's own branch is asked.

**Test.** `DoubtRulesTest.aCopyStaysOneWhenItsUnitIsRenamedOrForksAtItsStart`, which fails without the fix. `CarriedSumsTest` has such forks.
