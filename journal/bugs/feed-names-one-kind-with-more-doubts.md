# A page of changes says of only one kind that it has more doubts

Status: fixed

**Found by** a review of the readers, as a lead.

**How it showed.** One page had 110 overdrawn sums of `tents`, and then one of `towels`. It named 100 doubts, and `more` for `tents`. A follower that
went by kind took the sum of `towels` for sound.

**Cause.** The first doubt that was left out stood for all the rest.

**Fix.** Each kind that has a doubt left out gets its own `more`. A kind's keys are looked at until its first such doubt, so a page costs no more than one without doubts.

**Test.** `DashboardTest.aListOfDoubtsThatIsCutShortNamesEachKindThatHasMore`, seen to fail without the fix.
