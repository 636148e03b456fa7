# A reader that moved lost a saved record after 30 s

**Found by** a tester's script, `moved-reader-loses-saved-record-after-30s`.

**How it showed.** With a `max_age` of 5 minutes, a client that had read a saved closure moved to a hub that was cut off. After 30 s it was told "open", complete.

**Cause.** After 30 s, whatever the new hub lacks is taken for unsaved. That holds only if a fresh read has succeeded there, and none had.

**Fix.** [Reads stay fresh until one is complete](moved-reader-goes-back-as-complete.md).

**Test.** The same tests. The one on real hubs checks that the hub itself, and not the client's 30 s, keeps each answer provisional.

**Cost.** None beyond that fix's.
