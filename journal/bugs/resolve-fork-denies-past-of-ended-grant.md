# `resolve-fork` denies the past of an ended grant

**Found by** a tester's script, `resolve-fork-denies-past-of-ended-grant`.

**How it showed.** One branch granted stock and later ended that. The other only took bridges away. Afterwards a saved issue of 400 was denied, and a sum of 100 was 500.

**Cause.** Once either branch had dropped any area, a unit got only what both allowed.

**Fix.** Each area is judged by itself, and is lost only if the other branch took a part of it away. The command also names a unit that loses part of an ended grant.

**Test.** `MergedGrantsTest`, which draws 5,000 pairs of branches. The earlier rule failed at its first seed.

**Cost.** An area cannot have a hole. So `*` on one branch, with bridges withdrawn on the other, still falls to what the other lists. The unit is then named.
