# Records that a unit gives back after a `resolve` count on top of it

Status: open

**Found by** reading the fix of [correction-outlives-lost-records](correction-outlives-lost-records.md), as its limit. It was not run on processes.

**How it shows.** A depot records a delivery of 100, and a desk takes 30. Every hub loses the delivery, so the sum is -30 and in doubt.
The desk counts 70 on the shelf and resolves the sum to that. The depot then gives its record back. The sum is 170, with no doubt.

**Cause.** A correction says how far it saw along each log, and a record further on passes for a later delivery. Only an earlier
correction that saw the record shows that it is older, and here there is none. Such records are like any that waited in an outbox
during the count.

**What was tried.** No fix has been tried. The random days of the model do not meet the case: their counts find what revoked units
reported, and not what the hubs lost.

**The way around.** After a declared loss, `flush` every unit before any `resolve`.

**Test.** `CarriedStockModelTest.recordsThatAreGivenBackAfterAResolutionCountOnceOrAreInDoubt`, expected to fail. It gets 170 for 70.
