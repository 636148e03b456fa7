# A lying hub forges a row, and the unit acts on it

**Found by** a review of the [fix for swapped questions](liar-makes-resolve-bury-closure.md). Release 0.4.0 has it too.

**How it showed.** In `ForgedRowsTest`, a hub answers the right question with a false row. A candidate of R7 with the id of R12's closure had `resolve` supersede the closure. So did a stocktake for `count`, and a take or a decision
for `decide --cancel`. Any sum that was listed as a look-alike was counted as zero, and an invented delivery was added to a count.

**Cause.** A unit signed records on the strength of one hub's unconfirmed answer. Honest hubs then confirmed what followed from them.

**Fix.** `ProvedRows` fetches each record that is to be superseded or added, with the hashes that lead to its id and on to the proof's frontier (`POST /v1/records`). The command checks that it is of its key or ref.
`carry` and `count --adopt` depend on statuses, and need no partition, so each of their pages must be confirmed.

| Way | Verdict |
|---|---|
| Confirm every answer | A hub that is alone gets none, and one with a backlog gets none for all that it holds. A count must work at both |
| Confirm when the read is complete | A liar says `provisional` |
| A merge rule that a resolution supersedes only on look-alike keys | It changes signed rules, and leaves counts and cancellations open |
| Hash the record to its id | Our first version. An invented record has a fitting id too. That id names nothing, but a cancellation supersedes the record's `origin`, and a count adds its amount |
| **Hash it on to the frontier (chosen)** | Needs no other hub |

**Test.** `ForgedRowsTest`, and `OneHubsWordTest` with real hubs.

**Cost.** One more round trip, which brings those records with their blobs. Where hubs may lie, a hub of 0.4.0 must be upgraded before it can serve these commands.
A count from an unconfirmed file that no hub proves, or a sheet of counts from one, leaves an earlier `set` amount standing, with the doubt `two_ops`.
Hashes cannot show [what was left out](liar-hides-take-during-count.md).
