# After a recovery, saved records opened for no later reader

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** A kind got a new key on the branch that the recovery undid. Its records then opened neither for the new authority nor for a reader whom it named.

**Cause.** Only the keys of trusted branches were wrapped for the next, and with the new authority's key, which cannot open the others.

**Fix.** The recovery key opens the keys of every branch, and the kind's new key wraps them all. A wrapped key is taken only if it is the one that its id names, since a thief could otherwise hide the true one behind a false one.

**Cost.** None.

**Test.** `RecoveryModelTest`.
