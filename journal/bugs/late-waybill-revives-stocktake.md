# A late waybill lets an old stocktake stand for a depot that a take has emptied

Status: fixed

**Found by** an independent test of the fixes to decisions, at ff3f4db3.

**How it showed.** A key has both ops. It gets 100, a take of 80 now, a stocktake (`set`) of 80 from two hours ago, and
then, from the dispatcher's unit, a waybill of -20 from three hours ago. The sum is 0, and `>=80` is a go.

**Cause.** `Grounds.standingValues` passes over a sum that was back at zero before the key was last set, so that a slip
of the op does not block a key for good. It judges that by each unit's *last* record, whose time need not be its latest.

**Fix.** A sum of zero is passed over only if its newest record of any sort is older than the `set`. The query Newest has a flag for
that. It walks the whole sum, so a decision asks it only when the values show a sum of zero that seems older than the `set`.
A `set` that is dated over five minutes ahead passes no sum over: it had the same effect, with no late waybill.

| Option | Verdict |
|---|---|
| Never pass a sum over | One slip of the op blocks a key for good |
| Keep every sum that has a take | No go on a depot that was emptied and then counted anew |
| The newest *report*, which `@age` already asks for | It leaves out the very take that matters |
| A limit in time, as for `@age` | A take from a fast clock would be hidden again |

**Cost.** A record of the sum that is dated in the future keeps the sum standing until someone supersedes it. The query's bytes
have changed, and were unreleased.

**Test.** `DoubtsTest.norDoesItHideATakeThatEmptiedTheDepotAfterAStocktake` and `norDoesAStocktakeWhoseClockIsAhead` both gave a go
without the fix. `IndexTest` compares the new query with the plain merge on random logs. The script exits with 0.
