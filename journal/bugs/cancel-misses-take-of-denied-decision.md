# `--cancel` did not find the take of a denied decision

**Found by** a tester's script, `cancel-misses-take-of-denied-decision`. Release 0.4.0 has it.

**How it showed.** A narrowed grant denied a decision and allowed its take. `--cancel` said that the ref had taken no stock.

**Cause.** `Cancellation` left out denied decisions, though a grant judges each record by itself.

**Fix.** It reads them too.

**Test.** `CancellationTest.aTakeIsCancelledThoughItOrItsDecisionIsDenied`.

**Cost.** None.
