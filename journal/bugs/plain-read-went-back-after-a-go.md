# A plain read lacks a saved record that a go has just read

Status: fixed before it was released

**Found by** holding confirmations against the manual's promise that a hub's reads do not go back.

**Cause.** A lean proof was kept from ordinary readers, since it may have less than theirs. So they went on sharing an older proof, which may also have less than it.

**Fix.** A lean proof ends the shared one, and the next has all that the hub holds.

**Test.** `ConfirmedDecisionsTest.readsDoNotGoBackFromOneThatIsToBeConfirmed` failed without the fix.
