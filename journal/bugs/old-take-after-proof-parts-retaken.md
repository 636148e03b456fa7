# A take of 0.2 whose proof came in parts is taken again, with no doubt

Status: fixed

**Found by** an independent test of the fix of [override-retakes-old-ref](override-retakes-old-ref.md), at c34b17a5.

**How it showed.** Under 0.2 a ref took 100 of 500, with a proof of over 1 MiB. A restored unit overrode it after the upgrade. The sum was 300 for 400, with no doubt.

**Cause.** The parts of a proof lie between a decision and its takes. `OldTakes` took the last part for the decision, and a part has no request id.

**Fix.** A part's key is the ref, from which 0.2 made the decision's id, so that is worked out again. To read back to the decision would cost the index a megabyte for each part, in each run.

**Test.** `DoubtRulesTest.alsoIfItsProofCameInParts`, seen to fail without the fix.
