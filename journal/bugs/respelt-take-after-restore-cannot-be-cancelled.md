# A take that a restored unit made under another spelling cannot be cancelled

Status: fixed in part

**Found by** an independent test of [the names of takes](small-ref-takes-twice-across-releases.md). It was in no release.

**How it showed.** A unit took 100 for `Truck-2`, was restored, and with no hub overrode for `truck-2`. The sum was rightly 100 down. `--cancel` said "Putting back", and the sum stayed down.

**Cause.** The two takes have one name, so one is a duplicate. A cancellation left duplicates alone, and that one then counted in the other's place.
It could not even find it: the second decision is a repeat under another key, which no doubt of the first key lists.

**Fix.** A cancellation cancels each standing take of the ref by its name, duplicates too. It reports only the stock that comes back.
It finds them among the subtractions in the history of each sum, which it reads [only at a sign of a restore](cancel-reads-every-subtraction-of-the-sum.md).

**Test.** `CancellationTest.soDoesAllThatARestoredUnitTookUnderAnotherSpelling`, and those after it.

**Cost.** If the two spellings took from different sums, each spelling is cancelled by itself.

**What is left.** A restored unit that has moved up its own log does not fork it. If its second take raises no doubt, as with the same amount, a cancellation by the first spelling sees no sign of it.
That take then counts, the sum is in doubt as `entered_twice`, and a second cancellation puts it back. `CancellationTest.oneCancellationIsEnoughThere` is expected to fail.
