# Renaming a carried unit ends the doubt on a doubled sum, and allows a second carry

Status: fixed

**Found by** an independent test of the fixes to sums, on real processes, at 0931364d.

**How it showed.** A sum was resolved before a carry, and was rightly in doubt after it: 140 for 40. `roster set --name` on the new unit ended
the doubt, and a take of 120 was a go. A third device could then take the old name, and carry the old folder again. An undo of a split
import again missed its first rows. A unit that had not heard of its new name could not use `--hub`.

**Cause.** Four places found a unit's predecessors by comparing the names that units have now. `LogAtHub` asked by a name from the unit's own roster.

**Fix.** The roster notes the succession when a name is taken, and all four ask it. No format changes, since this follows from its records.
`LogAtHub` takes the name from the hub's roster.

**Test.** `DoubtRulesTest.aCopyStaysOneWhenItsUnitIsRenamedOrForksAtItsStart` and `CarriedImportsTest.aNewNameChangesNothingAndTheOldOneGetsNoSecondCarry`.
Both fail without the fix. The use in `resolve-fork` has no test with a rename.
