# An older report that is entered later hides a denied closure

**Found by** a tester's script, `late-entry-hides-denied-closure`, which tried [the rule on denied reports](go-passes-closure-of-away-unit.md).

**How it shows.** A unit that was away reports R12 closed, and then enters a paper report of three hours before that says open. A narrowed grant denies both. A decision lists only the old report, and is a go.

**Cause.** Overruled gives each unit's denied record with the highest id, whatever its time or device. `DeniedReports` takes it for the unit's last word. By reading, two phones behind one gateway can hide each other's reports in the same way.

**Fix.** A go must also hold [if pending records counted](../pending-records.md), which has the cost.

**Test.** `UnheardUnitsTest.anOlderReportThatIsEnteredLaterHidesNoDeniedClosure`, and `PendingRecordsModelTest` for the whole kind.
