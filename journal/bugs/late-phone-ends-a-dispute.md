# A third phone's late report ends a dispute that it never saw

Status: fixed

**Found by** reading [the fix for a closure that lost](phone-closure-loses-with-no-doubt.md). [An independent check](../independent-check-of-the-flat-path.md) then confirmed it on 38bbc8d6, with two hubs and curl.

**How it shows.** A phone edits its report of three hours ago to "closed", and the road is in doubt. Another phone then comes back into range with an "open" from half an hour ago.
That is last and dated last, so the road is open with no doubt, and `decide` says go.

**Cause.** All phones write as their unit, so the merge cannot contest their reports, and the gateway picks by their clocks. An edit keeps its original's time.

**Fix.** [The merge keeps the last report of each phone](../phones-contest-keys.md), so phones that disagree contest the key in every query.
The gateway no longer restates reports or writes copies of them.

**Tests.** `PhoneEditsTest.anEditOrASlowClockThatDisagreesContestsAKeyUntilItIsResolved`, `PhoneReportsModelTest`, and the transcripts in `phones.txt`.
