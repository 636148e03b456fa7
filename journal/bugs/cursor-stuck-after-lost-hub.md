# A cursor past a record that was never saved was stuck for good

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** The hub that had listed the record was destroyed, and every other held that unit's later
records back.

**Cause.** A hub waited for the cursor's prefix without end.

**Fix.** Once a hub's proof is current as of 3 s after it first missed the prefix, the record was not saved by
then, and each page has `roster_changed`, the call to read the answer again. The cursor stays where it is and
the page `provisional`, so a follower that wants each record exactly once can still wait for the other hub.
Flagging as soon as the hub is `complete` would have cost a new answer at nearly every change of hub, since
`complete` may be 30 s old. A refusal would have ended `--follow` for a hub that is only cut off.

**Test.** `FollowerTruthTest.aCursorThatIsPastARecordWhichWasNeverSavedIsToldToReadAgain`. It failed on the
first try at the fix, which kept the times in an object that was made for each request. The script exits with 0.

**Cost.** `query --cursor` and `--follow` say to read again, and leave that to their user.
