# `erase` missed a look-alike that its hub had yet to get

**Found by** a review of plain reads, after a revocation had made the same mistake.

**How it showed.** Other hubs had saved `c-1`. At a hub that was behind, `erase` of `C-1` did not mention it. `erased` could likewise miss a plain record.

**Cause.** Both looked with plain reads, which may lag.

**Fix.** They first ask for a fresh proof. A hub that is cut off cannot give one, and an order must still be possible there, so they then say what they may have missed.

**Test.** `EraseTest.anOrderWaitsForAHubThatLacksASavedLookAlike`. `erased` has no test of its own for this. **Cost.** Five seconds at a hub that cannot prove itself complete.
