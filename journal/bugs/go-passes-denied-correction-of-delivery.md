# A go takes stock that a denied correction moves to another key

Status: open

**Found by** a tester's script, `go-passes-denied-correction-of-delivery`, which tried [the rule on denied reports](go-passes-closure-of-away-unit.md).

**How it shows.** A unit enters 500 under water, and supersedes that with a record under rice. A narrowed grant denies only the correction. A take of that water is a go, and does not list the correction.

**Cause.** Overruled lists denied records by their own key, and not by the keys of the records that they supersede.

**Design, not tried.** Version 2 of Overruled should also list each unit's last denied record that names one of the key's records in `supersedes`. The index must find those by their target, and the merge and the JavaScript checker must give the same rows. `DeniedReports` must then judge the unit's say by the key that was asked for. A count that covers the correction would settle it.

**Test.** `UnheardUnitsTest.stockThatADeniedCorrectionMovesToAnotherKeyIsNotTaken`, which is expected to fail.
