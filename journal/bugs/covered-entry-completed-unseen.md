# A follower missed that another count had won

Status: fixed

**Found by** `FollowerModelTest`, once its random logs were sometimes short.

**How it showed.** A follower's sum was 9, and a query's was 0.

**Cause.** One count covered an entry that the hub still lacked, and another count lay within that entry. Until the entry is whole
the two are rivals, and the later time wins. The record that completes it ends the rivalry, and can be any record of that log, even one
outside the follower's filter. No page said to read again.

**Fix.** The index notes where each covered entry ends, by kind, unit and size. A page looks up the ranges that it has passed, and says to
read again if an entry of a wanted sum ends in one. The watch does the same once for all streams, and so wakes only that sum's followers.
A follower of other kinds pays one seek for each kind that has counts. The index pays one key for each entry of a count.

**A hub that lacks the count** cannot look it up, and the cursor moves on in the other logs. Such a cursor is marked `unchecked`. The first
page that has all of the cursor's logs then says to read again if any wanted sum has a count. The mark is a last byte, set only once the roster
allows counts, so no hub of 0.3 meets it.

**Options that were dropped.**
- The manual told followers to query such a sum after each page. That left the default wrong.
- It seemed that the hub must know whether the follower had seen the count first. It need not: a count that is still ahead of the cursor has the
  follower read again anyway.
- Noting only the entries that this hub lacked when the count came is cheaper, but fails for a cursor from a hub that got them in another order.

**Tests.** `CoveredEntriesTest`, `NewsTest`, and `FollowerModelTest` with details.
