# A waiting count swallowed a corrected delivery

**Found by** the script `waiting-count-drops-corrected-delivery`.

**How it showed.** A delivery was entered and corrected during the wait, and neither entry was added.

**Cause.** As [waiting-count-buries-newer-count](waiting-count-buries-newer-count.md).

**Fix.** The same.

**Test.** `CounterTest.norADeliveryThatWasEnteredAndCorrectedMeanwhile`. `DepotModelTest.aCountThatWaitsForItsHubSwallowsNothing` plays it too.

**Cost.** The command must be given again.
