# `resolve` absorbs a take that is made while it runs

Status: fixed

**Found by** a reading of `Resolver`, at 83cac42f.

**How it showed.** On real processes: the desk counted 100 and started `resolve` at a hub that was paused. Another unit took 60, and the hub went on. The sum was 100 for 40, with no doubt.

**Cause.** The amount was the count less all that the last read had. Only records that came after that read were judged by [the time of the count](../time-of-a-count.md).

**Fix.** Takes and deliveries that the read has, and that are dated after the start, are added to the count. So are those of look-alike sums, which are brought to zero.
Some are not:

| Record | Why |
|---|---|
| An undo, a correction, or one that supersedes, is superseded or is in doubt | It is a mistake or mends one, and moves no stock |
| A retry whose original, on another branch, is older | The original says when the stock moved |
| One that the first read has, if it or its unit's last is dated after that read | Its clock is ahead, so it may be of any age |
| A row of an import | It may be new stock, or replace a sheet that was counted. Nothing is written, and the next try succeeds |

| Option | Why not |
|---|---|
| Refuse if the sum changes during the read | No busy sum could be resolved |
| Work the amount out from the first read | That read is the one that waits for a hub |

The story now gives 40. Beside a unit that added about 20 records a second, 8 resolves of 8 ended the doubt, and the sum was within one record of the count plus what was sent after the request.

**Cost.** One more query for each sum, and a read of its history if it has a record that is dated after the start. For a busy sum of 300,000 records `resolve` then took 5 to 7 s on a crowded machine,
and the resolving unit must not write to the key for that long. A record that was counted, and that a clock which is ahead has dated within
the run of the command, is now added again, as it [already was](counted-delivery-dated-later.md) if it came late. A take by a slow clock is [another case](slow-take-during-resolve.md).

**Test.** `OwnRecordsTest.whatMovesWhileAResolutionWaitsForItsHubIsAddedToTheCount` and `butAnImportOfThatTimeStopsItSinceItMayOnlyReplaceAnother`, both seen to fail without the fix. `butNotARetryThatCountsInPlaceOfAnOlderDelivery` guards a case that was right before.
