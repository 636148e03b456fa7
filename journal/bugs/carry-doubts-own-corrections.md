# After `carry`, corrections that saw each other are in doubt

Status: fixed

**Found by** an independent test of the fixes to decisions, at ff3f4db3. It came with the blob in which a correction says what it saw.

**How it showed.** A unit resolved a sum twice, in turn, and was carried to a new key. The sum was right, but
`corrected_twice`, so a take was a no-go.

**Cause.** `carry` renamed what a record supersedes, and left the blob naming the old unit's positions.

**Fix.** The copy's blob moves the carried amounts from the old unit's share to the new one's. The fix of
correction-outlives-revoked-records needs that too, or every carried correction would be in doubt. Since then [readers follow the copies](../stale-batches.md),
and the blob is copied as it is.

**Test.** `CarriedCorrectionsTest`.
