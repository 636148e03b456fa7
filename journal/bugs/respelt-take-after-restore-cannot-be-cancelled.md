# A take that a restored unit made under another spelling cannot be cancelled

Status: fixed

**Found by** an independent test of [the names of takes](small-ref-takes-twice-across-releases.md). It was in no release.

**How it showed.** A unit took 100 for `Truck-2`, was restored, and with no hub overrode for `truck-2`. The sum was rightly 100 down. `--cancel` said "Putting back", and the sum stayed down.

**Cause.** The two takes have one name, so one is a duplicate. A cancellation left duplicates alone, and that one then counted in the other's place.
It could not even find it: the second decision is a repeat under another key, which no doubt of the first key lists.

**Fix.** A cancellation cancels each standing take of the ref by its name, duplicates too. It reports only the stock that comes back.
It finds them among the subtractions in the history of each sum, which it reads [only at a sign of a restore](cancel-reads-every-subtraction-of-the-sum.md).

**Test.** `CancellationTest.soDoesAllThatARestoredUnitTookUnderAnotherSpelling`, and those after it.

**Cost.** If the two spellings took from different sums, each spelling is cancelled by itself.

**The last case.** A restored unit that has moved up its own log does not fork it. If its second take raised no doubt, as with the same amount, a cancellation by the first spelling saw no sign of it, and had to be made twice.
The signs are now gone. [Version 3](../third-query-version.md) can search a sum by name, which finds every spelling's take in one look-up. Below level 0.5 a cancellation always reads the sum's subtractions, which is slow and right.
`CancellationTest` runs at both levels, and `andForTheSameAmount` was expected to fail.
