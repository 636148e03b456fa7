# A second cancellation said that the ref took no stock

Status: fixed

**Found by** [the first trial of installing](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** `T1` was cancelled. Another unit then cancelled `t1`, and was told that it had taken no stock. It wrote nothing, which is right.

**Cause.** A hub lists other spellings of a ref only among the doubts of decisions that still stand.

**Fix.** The entry that a cancellation writes does stand, so its doubts are searched too. That entry now spells the ref as the decision does. I had thought that hubs would need a new search.

**Cost.** One more question. A token that may not read cancellations still gets the old words.

**Test.** `CancellationTest.aSecondCancellationInAnotherSpellingSaysThatItWasCancelled`.
