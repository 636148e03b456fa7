# After a gap that nobody can fill, a unit never saves again under its key

Status: open

Found by the repo's own journal.

**How it showed.** New records stay `accepted`.

**Cause.** A log has no holes: a receipt covers every earlier record, and a proof covers a whole prefix.

**Why it stays.** A hub that signed across the gap would vouch for records that it lacks. A unit that forked at the gap and wrote
its later records again would count them twice if the gap were ever filled. Only the authority can say that it never will be, and
a revocation says that: see [forced changes](../forced-changes.md). No queued record is lost: `carry` moves them to a new key, and
`flush` says when that is needed.

**Test.** `DeclaredLossTest.andStillSavesUnderItsKey`, expected to fail. The other two tests there are its controls.
