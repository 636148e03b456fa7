# A replaced authority's key opened a record that was written after the recovery

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** The key was rotated, lost and recovered. A unit with no link then sealed a casualty to the key that it knew, learnt of both changes from its hub, and sent the record as it was. Both old folders opened it.
The manual promises that they open nothing which is sealed after the change, and a thief can keep such a folder.

**Cause.** A queued record was [sealed again](dropped-reader-opens-queued-record.md) only if a *reader* had been dropped since. The authority opens every kind, but is not in the list of readers.

**Fix.** It is also sealed again if its key, or a later key of its kind, was wrapped for an authority that has been replaced. A recovery key is only ever replaced together with the authority's, so that covers it too.

**Test.** `AwayUnitTest.norCanAnAuthoritysKeyThatHasBeenReplaced`.
