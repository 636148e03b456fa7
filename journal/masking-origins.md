# Masking origins

A unit that [protects its queue late](protecting-late.md) replaces each record with a copy, and each copy stated its original's id. An id is a root of the plain log. The script `late-copies-confirm-a-guess`
used that to pick each of three sealed names from 5,000 candidates, with a token and no reader's key.

Whatever a hub can check between a copy and an original, a guesser can check between the copy and a guess. So either originals get something that cannot be guessed, or the match ignores the hidden value.

| Option | Why not, or why |
|---|---|
| Salt the records that are queued with no link | Built once before, and taken out. It also misses what was written just before a link died, what follows a salt that has been sent, and every queue of an earlier release |
| Salt every record | All clusters would pay on the main path for a kind that a few might protect later |
| State a few bits of the root | Any bits sort guesses. Eight would confirm one name 255 times in 256 |
| Mask only what was never put on a link, with no new rule | It needs a synced mark before each link's first send. Worse, a unit that is restored cannot know whether its other copy sent originals or masked copies, so a delivery could count twice in silence |
| Mask, and put a copy in doubt beside its original | It turns sums that are right today into wrong ones in doubt |
| **Mask, and match by position and an outline** | Chosen |

None but the first and the last was built.

## The rule

A masked origin keeps the unit and the position. Its root is a fixed word, an outline of the record, and 16 keyed bytes. The merge takes it for the identity of a record of the same series with that position and outline, if the frontier has one.
Every other rule then applies unchanged. No stored record has such an origin, so no earlier answer changes, and the rule needed no new version.

- **The outline** has the op, time, request id, part and amount. Position and time alone were the first idea. But a restored unit that imports another dated sheet has rows with the same key, time and position, and one would have been left out in silence. A part is random, and tells them apart.
- **The outline is in the origin,** and is not worked out from the copy. What an origin stands for then depends only on the origin and the series, and two copies with one origin cannot part ways.
- **The keyed bytes** follow from the unit's key and the old id. Two copies of a unit give one record the same origin, and different records different ones.
- **A true copy can be the match.** A carried record that is encrypted late may meet its own plain form on another branch, while no hub has the first original.
- **Records that stand come first,** or a revoked thief's look-alike could part a copy from its original.

The index needed no new entry. The labels of origins sort by unit and position, so one seek lists all at a slot.
`SecondVersionTwinTest.andWhenCopiesHaveMaskedOrigins` holds it to the merge, and the JavaScript checker's random histories now draw masked copies too.

## Old ids

Apps and the gateway's notes hold the old ids, and a later record that listed one would both leak it and miss its copy. `ReplacedIds` is a table from old ids to masked origins, and the unit passes each record through it.
It is renamed into place together with the new outbox files, and `carry` hands it to a successor. A unit that was restored from before the replacement reads the record at a hub, and works out the mask.

| Other option | Why not |
|---|---|
| Let an id that the frontier lacks reach any masked copy at its position | An id from a branch that a restore has lost would then withdraw another record, in silence |
| Work out the mask at each append, with no table | Once the outbox has dropped the record, the unit cannot tell an old id from the copy's own |
| Store the table before the copies | After a power cut between the two, a hub may turn out to have the originals, and the table would then send corrections to copies that were never made |

Three things had to follow.

- A record that was already encrypted keeps its retry digest, which covers the old ids. `CurrentIds` encrypts a true retry as it was given, and only then changes the ids. Doing so for every record would break the gateway, which compares a retry with the ids that the log has.
- The gateway's notes keep the old ids, so they match a masked origin by its position.
- The importer's notes are made again when the table has grown.

## The rest of the kind

| Hash of a hidden value | Now |
|---|---|
| A sheet's version, also in later `follows` and in the id that a renaming leaves | Keyed, unless its rows are amounts, whose version covers nothing hidden |
| `content` and `cells` in its description | Keyed, as in a protected import |
| Ids in `supersedes`, and those that a count includes | Masked origins |
| A queued count's `covers` | The new log's root, which also ends [a needless doubt](bugs/queued-count-doubted-after-late-encryption.md) |
| Origins that `carry` writes | Masked from the first protected record that never left the old unit. Earlier ones stay true, since hubs have those records |
| The name made for a sheet with no `--sheet` | A copy cannot change it, since it is the series of the sheet record and each row states it. So the importer keys it from the start, in any kind |
| The ids of the dispatcher's own queued records, in a decision's grounds | [Masked when the decision is written](bugs/decision-keeps-root-of-unsent-log.md). This page first said that none could be unsent |
| Cells that may be waybills, in the blob of an added row | Cut off |
| The root in a unit's first message on a link | Stays. No hub stores it, and a hub that wanted to guess could instead withhold the roster and get the records themselves |
| Retry digests, rows' names and cells, files' hashes | Keyed or encrypted already |

## What it costs

- Another unit cannot use an old id that an app has passed to it, nor can a unit that lacks both the table and a hub. The record then supersedes nothing, and [hubs raise a doubt](bugs/old-id-misses-late-copy.md). An id from a query always works.
- Whoever has the unit's key or its table can still test a guess, as with a retry digest.
- A checker of 0.4.1 does not know the rule. It disagrees with a hub where that holds both an original and its masked copy, or where a carried copy's lower charge decides a denial.
- In 0.5.0, origins were [not masked below level 0.5](bugs/late-copy-confirms-guess-before-level-05.md), since a hub of 0.4.1 would count both.
- The table takes 56 bytes for each replaced record. An append that names other records reads it.
