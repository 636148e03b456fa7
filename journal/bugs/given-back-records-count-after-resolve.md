# A delivery that reaches the hubs after a `resolve` counts on top of it

Status: fixed

**Found by** reading the fix of [correction-outlives-lost-records](correction-outlives-lost-records.md), as its limit. It was filed as
a case of lost records, but needs only a unit that is out of touch.

**How it showed.** On real processes: a sheet of 100 is imported twice, and a depot's delivery of 100 more waits in its outbox. The desk
counts 200 on the shelf and resolves the sum to that. The depot flushes. The sum is 300, `complete`, with no doubt. Records that a unit
gives back after a declared loss did the same.

**Cause.** A correction says how far it saw along each log, and a record further on passed for a later delivery.

**Fix.** A correction also says when its count was made. It is in doubt once a record counts that it did not see and that is dated before
then. See [the time of a count](../time-of-a-count.md), which has the options, limits and costs. The story now ends in a doubt, and a
second `resolve` gives 200.

**Test.** `OwnRecordsTest.aDeliveryThatWaitedDuringACountStopsAGoUntilTheSumIsCountedAgain` gets a go for 300 without the rule. The counts
of both models now find what other units have queued or the hubs have lost. Without the rule `StockModelTest` fails at seed 13, and
`CarriedStockModelTest` failed at seed 22.
