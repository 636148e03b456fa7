# A go passes a denied closure under another spelling

Status: open

**Found by** a tester's script, `go-passes-denied-closure-of-look-alike`, which tried [the rule on denied reports](go-passes-closure-of-away-unit.md).

**How it shows.** A unit that was away closes `r12`, and a narrowed grant denies that. A decision on `R12` is a go, and does not list it.

**Cause.** A denied record raises no `look_alike`, and Overruled reads only the exact key. A fix must widen that query in the merge, the index and the JavaScript checker, and has not been tried.

**Design, not tried.** Version 2 of Overruled should also list denied records under the keys that `look_alike` takes for the same. `DeniedReports` would judge the unit's say by the key that was asked for, and `resolve` must be able to supersede them.

**Test.** `UnheardUnitsTest.aDeniedClosureUnderAnotherSpellingStopsAGo`, which is expected to fail.
