# A ledger's sum is wrong with no doubt in one untraced story

Status: open

**Found by** a long run of `LedgerModelTest`.

**How it shows.** Two of 4,000 hostile stories had a wrong sum with no doubt and no excuse. [One is explained](../rows-with-no-name.md#the-model): at seed 1809, a row changed while it was left out, and its key was mended later.

**Cause.** The other has not been traced.

**Test.** None is marked as expected to fail.
