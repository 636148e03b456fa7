# A lying hub hides that the dispatcher's unsaved record crosses a count

Status: fixed. [A query for counts](liar-hides-count-of-unsaved-record.md) has since replaced the fix below, which trusted a clock

**Found by** the design of confirmations, as its limit.

**How it showed.** The dispatcher's take was behind a backlog, and another unit then counted the stock. Only the asked hub could see that the sum was in doubt. It kept its newest answers back, and got a go.
An addition did the same, if the count lay past the first page of the key's history.

**Cause.** The dispatcher looked for counts only in that page, and not at all for a take.

**Fix.** It also reads the sum's newest report, which is one row, and has it confirmed. A count is a report, so a record that is dated later crosses none. Otherwise the whole history must fit a page and
have no count that is as late, or that covers the record. If not, the go waits until the record can be confirmed.

| Option | Why not |
|---|---|
| Wait whenever the key has a count | No short answer says whether it has one, and most depots would stop in each backlog |
| Read every page | No bound on a decision's size |
| A query for the winning count | It would be exact, but is a new format for the merge, the index and both checkers |

**Cost.** One more question for each sum that has such records. A go now waits in one more case: the key is longer than a page, the dispatcher's record on it is unsaved, and another unit has reported on it since.

**Tests.** In `ConfirmedDecisionsTest`: `norATakeThatACountMayHaveSeen`, `norAnAdditionThatACountPastTheFirstPageMayHaveSeen`, and for the goes that must stay, `butATakeCountsBehindABacklogAfterACountAndBeforeADelivery`.
