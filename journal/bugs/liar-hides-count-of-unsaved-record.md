# A lying hub hides that a count already has the dispatcher's unsaved record

Status: fixed

**Found by** the fixing of [liar-hides-crossed-count](liar-hides-crossed-count.md), as its limit.

**How it showed.** The dispatcher's clock was fast. A count covered or included its unsaved take or addition, and yet was dated before it. Another report was dated between the two. The dispatcher
saw only that report, and applied its record a second time. With a hub that bent its newest answers to match, it took 200 from a sum of 101. Keeping those answers back was not enough.

**Cause.** No short answer named the winning count, so the dispatcher went by dates.

**Fix.** A query for a sum's open counts, confirmed like the rest, in place of the newest report. The winner alone would not do, since it inherits what earlier counts include.

| Which earlier counts to list | Verdict |
|---|---|
| All that include anything | They pile up, at 40 kB each with 900 units, and each decision would carry them |
| Those that include given ids | The question grows with the backlog |
| **Those that include a record which the frontier lacks, or a take's request id** | Chosen. An unsaved record is such a record. Other names are still looked for in the history |

The history is searched by the folds of names, as the merge doubts them (`norOneWhoseWaybillItSpeltOtherwise`).

A go no longer waits on a long key that another unit has reported on since. Below release 0.4 there are no counts, and the question is not asked.

**Cost.** A hub judges each count that includes a record id once, at the first such query. If the open counts pass 1 MiB, the go waits until the dispatcher's records are saved.

**Tests.** In `ConfirmedDecisionsTest`: `norATakeByAFastClockThatACountCovers`, `norOneThatAnEarlierCountIncludes`, `norSuchAnAdditionOnALongKey` and
`butAnAdditionCountsOnALongKeyThatAnotherUnitHasReportedOnSince`. All failed without the fix.
