# One truck was subtracted twice, with no doubt, under two spellings of its ref

**Found by** a tester's script, `look-alike-ref-at-two-units-takes-twice-unseen`.

**How it showed.** Two units took for `TRUCK-17` and `Truck-17`. The sum had no doubt, and a cancellation put back one take without naming the other.

**Cause.** [An earlier fix](ref-in-other-case-takes-twice.md) folded the ref only in the decision's request id. Hubs pair takes by the subtractions' ids.

**Fix.** Those now hash the ref's fold, in capitals. A cancellation reads the decisions of every spelling, and all searches try the old id too.

To adopt the spelling that the hub shows would change no id, but would miss two takes at once, an override with no hub, and a token that may not read decisions.

**Test.** `RefsTest.twoUnitsThatSpellItDifferentlyAreInDoubtAndBothAreCancelled`.

**Cost.** A ref such as `TRUCK-17` keeps its id. For one with small letters, a unit of 0.4.0 cannot cancel a new take, and hubs do not pair its take with a new one at another unit. A new cancellation lists both.
That was [a bug](small-ref-takes-twice-across-releases.md), so the fold has moved from the id to the name.
