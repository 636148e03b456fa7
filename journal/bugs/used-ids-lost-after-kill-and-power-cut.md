# The table of used ids can forget an id after a kill and a later power cut

Status: fixed

Found by the seeded model of the outbox.

**How it showed.** With seed 147, `carry` copied a retry whose first use stood. It was the one failure in 600
seeds.

**Cause.** After a kill the table's last writes are only in the page cache. The next opening found the ids
there, changed nothing, and so never synced the file, although it then trimmed the records or called them
covered.

**Fix.** A table that was left open is synced like one that has changed.

**Test.** `OutboxModelTest`, which always runs that seed. It was seen to fail without the fix.

**Cost.** None.
