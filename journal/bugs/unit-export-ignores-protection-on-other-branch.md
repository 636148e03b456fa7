# An export gave out what only another branch of the roster seals

**Found by** a tester, with the script `unit-export-ignores-protection-on-other-branch`.

**How it showed.** In a fork, a unit held back a name because the other branch sealed its kind. Its `export` then wrote the name in the clear.

**Cause.** Only a running unit knew of other branches, and an export asks no hub.

**Fix.** The unit keeps those branches in `data/other-branches`. An export judges the queue by them, and refuses until the fork is resolved.
A note of the held position would have missed records that were queued later, with no link.

**Test.** `AwayUnitTest.itExportsNothingThatOnlyAnotherBranchSealsUntilTheForkIsResolved`.

**Cost.** The whole export waits, even for earlier records. A branch that no hub has shown to the unit is not known.
