# Write grants

**Problem.** In a trial, a unit meant for roads added a million crates of water, overruled a mined road, and caused a go. A thief does not run our `append`, and hubs cannot
refuse one record of a log. So the rule had to be in the merge, as a function of the frontier. [The manual](../docs/guide/7-privacy.md#limit-what-a-unit-may-write) has the result.

## Which grant judges a record

| By | Why not |
|---|---|
| Its date | A thief backdates |
| Its arrival | Hubs would differ |
| The newest grant alone | Narrowing would wipe out honest history |
| **The present grant, and ended ones up to their cut-offs (chosen)** | Widening revives denied records, so the tool lists them |

One roster type replaces all of a unit's grants, ended ones included. Separate types to grant, to end and to move a cut-off would be smaller for a unit that changes often. But with one, the fold is an
assignment in both checkers, and `resolve-fork` only has to work out a value.

A frontier that lacks a cut-off cannot tell a thief's fork from the past, as with a revocation. At first only the tool guarded against that, by refusing an unsaved cut-off. But saved
records can be lost too, so the unit now becomes a suspect in the same way. That also doubts what its present grant allows. Doubting only the records that need the ended grant would be
finer, but would take a second mechanism in three implementations, for a rare state that one command ends.

## Ways round the first design

That design was: a status after `excluded` and `repeat`, a right to supersede judged on the target, and no right needed over one's own records. Reading the merge against it gave these. Most are in `transcripts/grants.txt`.

| A limited unit could | Rule |
|---|---|
| Reuse a request id on a foreign key. That is a `repeat`, and its `reused_id` doubt stops dispatch | `denied` comes first |
| Fork at position 0, and give an allowed record the request id of an honest old one, which becomes the repeat | A use within more cut-offs comes first. On one branch that is still the log's order |
| Withdraw its own old "mined" from a note | Superseding one's own needs `writes` on the target's key |
| Copy another's report and supersede its own copy, which supersedes the original | A copy of a foreign record needs `supersedes`. The right is judged on the record that is ended, not the id that is listed |
| Plant a denied copy of a delivery where a count covers it, which drops the delivery | Denied copies cover nothing, unlike excluded ones |
| Publish an empty version of another's sheet | A sheet record needs `supersedes` on its name |

Denying a record for its *target's* key would make its status depend on whether the target has arrived, and an audit would have to keep every record that any other lists. So status depends on the record alone,
and a supersession past the right is without effect. The cost is that such a record is signed as `counted`. `resolve` and `count` know their targets' keys, so they refuse.

A successor has no right over its predecessor's records. That would make "foreign" depend on the roster, and it could no longer be a trait of a posting.

## Telling the dispatcher

An honest unit that was away can have a closure denied, and `decide` said go without a word.

| Way | Verdict |
|---|---|
| A doubt | Any limited unit could stop dispatch on any key |
| Read each key's history | A hot sum has millions of records |
| A new query | One more round trip for each key, and hubs of 0.3 lack it |
| **More rows in the query of overruled reports (chosen)** | `decide` already has it signed, confirmed and audited. No old frontier has grants, so no old answer changes |

A unit gets one row for each series, so its flood hides no other's report. A row over 8 KiB loses its content, or a thief could add megabytes to every decision's proof. [Telling the writer and the operators](telling-of-denied-records.md) came later.

## The index

Marking denied records at indexing would need a rebuild for each change of grants, and old frontiers would need the old marks. Judging each record of a limited unit would cost a hot sum its subtotals.
But a grant covers a prefix of a strand, and the right that a record needs follows from its series and one new trait. So the allowed records of a `Group` are a prefix, and `Selector` only lowers the end of its range.
A sum keeps its fold while no tally of a limited unit reaches past that end, or has a count.

A quota is a prefix too. Each strand keeps its byte total, so a log within its quota is never read. One that has passed it is read as far as the quota, once in each run of the hub, by the first query.
Checkpoints in the index would spare that, at a cost to every cluster.

A cluster with no grants pays one addition and one trait for each indexed record, a test of an empty map in reads, and 8 bytes of scratch space for each audited record. None of that was timed, nor was a cluster in which thousands of units have grants.

## The unit's count of bytes

An outbox deletes saved records, and counting bytes in its frames would change its format for everyone. So only a unit with a quota counts, in a small file. It starts from a figure that the authority signs with the grant.

## Tests

The twin tests, the follower's model and the JavaScript comparison draw grants with cut-offs on any branch, and quotas. The Java ones use dice of their own, so old seeds draw what they did.
`sim --granting` holds hubs to the merge under faults.

It was also tried by hand with the real 0.3: one old hub beside two new ones, and an old unit that wrote past its grant. A new hub showed that record as `denied` and the sum as 5, and the JavaScript checker
agreed. The old hub was then given every record by `ingest`. It said 10, and `provisional`.
