# Lost hubs wait without end while too many others are down or lost

Status: fixed

**Found by** the [independent check](../independent-check.md), with six hubs.

**Cause.** A lost hub needs `R` others that count, so it waits once more than `f + b` hubs are out, itself included.

**The wait itself is needed.** Fewer than `R` sound hubs cannot show that a saved record was not on the others alone, and
no hub can prove then either. To count again unasked would call a copy complete that may not be.

**Fix.** The fault was that even the authority could not end it without new keys. [A forced change now does](force-with-lost-hubs-stops-all.md), and the lost hub's
advice says so.

**32 notices** are no bug. Every standing lists every notice, since a receipt from before any of them may still be about, so there must be a bound, or a liar could
grow every inventory without end. A hub that reaches it says that it must be replaced, counts against `f`, and gives no wrong answer.

**Test.** `HandOverTest.aForcedChangeEndsTheWaitOfHubsThatAreLost`.
