# A long branch of the roster cannot be abandoned

**Found by** a tester's script, `long-roster-fork-cannot-be-resolved`.

**How it showed.** With over 256 records on each branch, `resolve-fork` refused both, so nothing was ever saved again.

**Cause.** One record had to name every prefix of the abandoned branch, and holds at most 256.

**Fix.** It signs as many such records as it needs. Every release already adds them up.

**Test.** `ForkResolutionTest.aLongBranchCanBeAbandoned`.

**Cost.** Nothing.
