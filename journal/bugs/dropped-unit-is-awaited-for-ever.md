# Every answer awaited a record of a unit that a recovery had dropped

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md). After the thief's unit was undone, each answer and verdict said "Signed by a unit, but at no hub yet", with a bare id, until the hub restarted.

**Cause.** The hub remembered that unit's last head, and no longer held its log.

**Fix.** Only the heads of logs that are on the roster can be unoffered.

**Test.** `HandOverTest.aUnitThatAForkHasDroppedIsNotAwaited`.
