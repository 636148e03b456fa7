# Four more ways for a follower to differ from a query

Status: fixed

Found by a review of the feed after its first fixes.

**How it showed.** They were found by reading the scan while writing the model of a follower. (1) A fork makes a
unit's earlier report a candidate again, though the new branch has no record of that key. (2) A follower of one
unit was not told when another unit superseded its record. (3) A hub that lacked a whole branch of the cursor,
or had it outside its frontier, said `complete`. (4) A follower that queried a key at a hub behind its cursor
kept the older value.

**Cause.** The scan flagged only request ids on a new branch, did not read other units' logs, and looked for the
cursor's prefixes only in logs that had something new.

**Fix.** (1) A new branch sets `roster_changed`. (2) Other logs are read once the follower has passed any of its
unit's records. (3) A log is held back unless the frontier itself has all that the cursor does. (4) The manual
says to query on a page that is complete.

**Test.** `FollowerModelTest`, in which a follower written from the manual equals the query at every complete
page, under random forks, revocations, retries and changes of hub; and
`FollowerTruthTest.aFollowerOfOneUnitIsToldWhenAnotherSupersedesItsRecord`. The model fails with any one of five
rules taken out of the scan.

**Cost.** Following a unit now reads every new record, as following a kind does. Each fork costs followers one
new answer.

**A fifth, from the model.** With 400 seeds, seed 211 failed. A page with `more` marks its records by the whole
frontier, and the next hub lacked the record that had superseded one of them. The manual now has such a key
queried, and a page that stops inside a forked or revoked log sets `roster_changed`. Marking by the cursor
in place of the frontier would have listed a thief's records as counted for a while.

**A sixth.** Seed 288 then failed. A record outside the filter superseded one that the follower had, at a hub
that lacked it and so could not tell its kind. That now sets `roster_changed` if the cursor is past its place.
