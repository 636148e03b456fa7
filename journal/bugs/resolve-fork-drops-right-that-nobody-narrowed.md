# `resolve-fork` drops a right that nobody narrowed

**Found by** a tester's script, `resolve-fork-drops-right-that-nobody-narrowed`.

**How it showed.** One branch added stock and the other dropped bridges. The unit lost both.

**Cause.** That of [the same fault in ended grants](resolve-fork-denies-past-of-ended-grant.md).

**Fix.** The same.

**Test.** `MergedGrantsTest`. `ForkResolutionTest.whatEitherBranchGrantedStaysGrantedOrKeepsItsPast` had demanded this loss. It now demands that stock stays, and checks the keeping of a past on a right that really is lost.

**Cost.** None.
