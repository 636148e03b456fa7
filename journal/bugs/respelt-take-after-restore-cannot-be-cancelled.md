# A take that a restored unit made under another spelling cannot be cancelled

Status: fixed

**Found by** an independent test of [the names of takes](small-ref-takes-twice-across-releases.md). It was in no release.

**How it showed.** A unit took 100 for `Truck-2`, was restored, and with no hub overrode for `truck-2`. The sum was rightly 100 down. `--cancel` said "Putting back", and the sum stayed down.

**Cause.** The two takes have one name, so one is a duplicate. A cancellation left duplicates alone, and that one then counted in the other's place.
It could not even find it: the second decision is a repeat under another key, which no doubt of the first key lists.

**Fix.** A cancellation reads the subtractions in the history of each sum, and cancels each standing take of the ref by its name, duplicates too. It reports only the stock that comes back.
To read the history only after a fork would miss a restored unit that has moved up its own log. To ask only for the decision's amount would miss an override for another amount.

**Test.** `CancellationTest.soDoesAllThatARestoredUnitTookUnderAnotherSpelling`.

**Cost.** One filtered read of each sum's history for each cancellation. If the two spellings took from different sums, each spelling is cancelled by itself.
