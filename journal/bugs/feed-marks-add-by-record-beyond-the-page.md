# A page marks an add by a record that its follower never passes

Status: fixed

**Found by** the [independent check of the release](../independent-check-of-the-release.md), as a relative of [another bug](feed-counts-named-add-twice.md).

**How it showed.** A saved add of 100 has an unsaved correction at one hub. A full page there lists the add as `void`, and ends before the correction.
The follower moves to a hub that lacks the correction. That hub's sum is 100, the follower's is 0, and the page is `complete`. A `duplicate` goes the same way.

**Cause.** A mark comes from the whole frontier, but the cursor holds only what the page has passed. So the second hub cannot see that the follower relies on something that it lacks.
The first fix covered a cursor that is ahead of the frontier, and we did not think of the opposite.

**Fix.** A page with `more` sets `roster_changed` if another record may decide the state of an add or a log record in it. That covers names, copies, corrections and the rows of sheets.

**Cost.** A new answer a few pages sooner, since passing that other record would as a rule have asked for one.

**Test.** `FollowerModelTest.anAddCountsAgainAtAHubThatLacksWhatMarkedItBeyondThePage`.
