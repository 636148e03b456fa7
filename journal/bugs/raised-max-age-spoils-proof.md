# Raising `max_age` spoilt a proof that was being read

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** `query -o` exited with 0, and `verify` called its file invalid.

**Cause.** The hub held a kept proof to its newest `max_age`. A checker holds it to that of the proof's own
roster.

**Fix.** `Claim.completeAt` takes the lower of the two, so the later pages are `provisional`.

**Test.** `SharingProofsTest.aProofIsHeldToItsOwnRostersMaximumAgeAfterThatIsRaised`. The test fails
without the fix. The script exits with 0.

**Cost.** None.
