# With a token that names its kinds, a restored dispatcher uses a ref again on other keys

Status: fixed

Kind: promise. **Found by** the fixing of [kind-token-retakes-after-restore](kind-token-retakes-after-restore.md), as its limit.

**How it showed.** On real processes: TRUCK-17 took water, the unit was restored, and TRUCK-17 then took rice with exit 0. Both sums were
right, but the second go was a `repeat`, missing from the list of decisions and in doubt.

**Cause.** Such a token may not read decisions, so the dispatcher looked for the ref's subtractions, but only on the keys at hand.

**Fix.** All subtractions of a ref have ids with one prefix. A Requested query may now give that prefix and a whole kind, and the dispatcher
asks it of each kind that its token may read.

These were weighed on paper:

| Option | Why not |
|---|---|
| Let any token ask whether a decision exists | A refusal would tell of decisions on private kinds |
| Give a take's first subtraction an id with no key | After an override with no hub, a take from another key would not count |
| Any prefix of any id | One query could read all of a unit's ids |

A take from a kind that the token may not read is [another bug, which is open](ref-takes-again-from-unread-kind.md).

**Cost.** With such a token, a take asks for the list of kinds, and one query for each.

**Test.** `OwnRecordsTest.norFromAnotherKindThatSuchATokenMayRead`, seen to fail without the fix. `IndexTest` compares the index with the
definition on such queries.
