# A second cancellation says that the ref took no stock

Status: open

**Found by** [the first trial of installing](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** `T1` was cancelled. Another unit then cancelled `t1`, and was told that it had taken no stock. It writes nothing, which is right.

**Cause.** A hub lists other spellings of a ref only among the doubts of decisions that still stand.

**Fix.** None yet. Hubs would have to search withdrawn decisions by their folded key.

**Test.** `CancellationTest.aSecondCancellationInAnotherSpellingSaysThatItWasCancelled`, which is expected to fail.
