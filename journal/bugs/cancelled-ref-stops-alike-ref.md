# A new truck was told that it had already gone ahead

Status: fixed

**Found by** a tester's script, `cancelled-ref-stops-alike-ref`.

**How it showed.** One depot cancelled `D-2`. Another's `D02` then exited with 2, and the desk showed ALREADY GONE AHEAD. 0.5.0 gave a go.

**Cause.** A decision finds other spellings of a cancelled ref among the `look_alike` doubts. Query version 4 widened those from folds to stems.

**Fix.** It heeds only the entries that are of [the same ref](../refs-and-their-spellings.md).

**What it cost.** Nothing.

**Test.** `RefsModelTest`, and `RefsTest.aCancelledRefStopsNoTruckThatOnlyLooksLikeIt`.
