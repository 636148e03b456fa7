# A revived report beside an old one that agrees has no doubt, and gives a go by its age

Status: fixed

Kind: wrong. **Found by** an independent test of the latest fixes, at 4975f2df. It was a gap in the doubt for
[revived reports](undo-revives-report-that-another-unit-withdrew.md).

**How it showed.** u2 said open three days ago. u1 said so an hour ago, and u0 withdrew that. After u1 undid an import with no hub,
`@age<=6h` gave a go.

**Cause.** We held that a revived report is harmless beside any other candidate, since it agrees or contests. It also brings its time.

**Fix.** It is in doubt if it is later than every candidate that is not revived. Doubting every one would block a key that another
unit has resolved to the same value. A sound candidate that is dated in the future still covers for it.

**Test.** The last case of `DoubtRulesTest.aReportThatIsSaidAgainAfterAnotherUnitSupersededItIsInDoubt`, seen to fail without the fix.
The script exits with 0.
