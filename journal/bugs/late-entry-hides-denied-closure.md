# An older report that is entered later hides a denied closure

Status: open

**Found by** a tester's script, `late-entry-hides-denied-closure`, which tried [the rule on denied reports](go-passes-closure-of-away-unit.md).

**How it shows.** A unit that was away reports R12 closed, and then enters a paper report of three hours before that says open. A narrowed grant denies both. A decision lists only the old report, and is a go.

**Cause.** Overruled gives each unit's denied record with the highest id, whatever its time or device. `DeniedReports` takes it for the unit's last word. By reading, two phones behind one gateway can hide each other's reports in the same way.

**Design, not tried.** For a `set`, version 2 of Overruled should list the denied reports that would be the last word of their unit or phone if they counted, in the order that values use. The merge (`PageFiller.addOverruled`), the index (`Lookup.addOverruled`) and the JavaScript checker (`deniedRows`) must change together. The client could instead object to every denied report, but then one that agrees would stop a go that is right.

**Test.** `UnheardUnitsTest.anOlderReportThatIsEnteredLaterHidesNoDeniedClosure`, which is expected to fail.
