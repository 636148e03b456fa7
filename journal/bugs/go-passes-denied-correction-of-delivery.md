# A go takes stock that a denied correction moves to another key

**Found by** a tester's script, `go-passes-denied-correction-of-delivery`, which tried [the rule on denied reports](go-passes-closure-of-away-unit.md).

**How it shows.** A unit enters 500 under water, and supersedes that with a record under rice. A narrowed grant denies only the correction. A take of that water is a go, and does not list the correction.

**Cause.** Overruled lists denied records by their own key, and not by the keys of the records that they supersede.

**Fix.** A go must also hold [if pending records counted](../pending-records.md), which has the cost.

**Test.** `UnheardUnitsTest.stockThatADeniedCorrectionMovesToAnotherKeyIsNotTaken`, and `PendingRecordsModelTest` for the whole kind.
