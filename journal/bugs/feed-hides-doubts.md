# A follower doubles a sum and hears of no doubt

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** A second unit had imported the same sheet.

**Cause.** Pages of changes had no doubts.

**Fix.** A page with a repeat or an imported amount had the doubts of the keys that are followed, which was
[not enough](feed-hides-overdrawn.md).

**Test.** `FollowerTruthTest.aDoubleImportIsInDoubtForFollowersAndAListThatIsCutShortSaysSo`. The script
`feed-hides-doubts` now exits with 0.
