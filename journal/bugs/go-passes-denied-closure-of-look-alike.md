# A go passes a denied closure under another spelling

**Found by** a tester's script, `go-passes-denied-closure-of-look-alike`, which tried [the rule on denied reports](go-passes-closure-of-away-unit.md).

**How it shows.** A unit that was away closes `r12`, and a narrowed grant denies that. A decision on `R12` is a go, and does not list it.

**Cause.** A denied record raises no `look_alike`, and Overruled reads only the exact key.

**Fix.** A go must also hold [if pending records counted](../pending-records.md), which has the cost.

**Test.** `UnheardUnitsTest.aDeniedClosureUnderAnotherSpellingStopsAGo`, and `PendingRecordsModelTest` for the whole kind.
