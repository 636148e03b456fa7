# Below level 0.5, a record that is encrypted late confirms a guess

Status: fixed

**Found by** the changelog of 0.5.0, and the script `late-copy-confirms-guess-before-level-05`.

**How it showed.** A token with no reader's key picked a sealed name from 5,000 candidates.

**Cause.** A copy stated its true origin until level 0.5 was on, for the sake of hubs of 0.4.1.

**Fix.** Origins are [masked](../masking-origins.md) at every level. Each hub that this release links with knows the rule.

**Cost.** A hub of 0.4.1 that is still in the cluster would count both a copy and its original, if it ever held both.

**Test.** `LateCopiesTest.anOriginIsMaskedAtEveryLevel`.
