# A denied take outlived its cancellation

**Found by** a tester's script, `cancel-leaves-denied-take-to-return`. Release 0.4.0 has it.

**How it showed.** `--cancel` skipped a take that was denied. Once the grant was widened, the cancelled truck's stock was subtracted, with no doubt.

**Cause.** It looked only for takes that stand.

**Fix.** If a key has none, it looks in the history, and cancels a take that is denied or excluded.

**Test.** `CancellationTest.aTakeIsCancelledThoughItOrItsDecisionIsDenied`.

**Cost.** A read of that key's history. The sum keeps the doubt `denied_take` while the take is denied.
