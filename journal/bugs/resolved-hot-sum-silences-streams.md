# One corrected sum silenced every dashboard

Status: fixed

**Found by** the script of this name.

**How it showed.** 150 followers of a resolved sum with two million additions kept a road's closure from its follower for over 30 s.

**Cause.** Each page worked out the sum's doubts from all its records, for each follower, and all followers shared one turn.

**Fix.** The index no longer reads a key's history for its doubts. Apart from that, like followers share each page, and slow pages have [a line of their own](../what-followers-cost.md#slow-pages).

**Test.** `FeedTurnsTest`.
