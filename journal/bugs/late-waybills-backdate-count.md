# Late records that arrive during a `resolve` backdate its count for every unit

Status: fixed

**Found by** an independent test of the core, at bb20bcd4.

**How it showed.** All clocks were right. One unit entered 3,000 waybills of four minutes before while the desk resolved the sum to 3,610, and another had 500 in its
outbox. The sum was about 7,090 with no doubt, and a take of 4,010 was a go.

**Cause.** `resolve` took any recent record that came between its two reads for the sign of a slow clock, and dated the whole count by it.

**Fix.** The sign is now the time of the unit's head, which it signs as it sends. The allowance holds for that unit alone. See [the time of a count](../time-of-a-count.md).
On real processes the story now ends right. Beside a unit that added about 20 records a second, `resolve` ended the doubt 4 times of 4 with a right clock, and 4 of 4 with
one that was a minute slow. Each time, another unit's record of 45 s before brought it back.

**Cost.** A doubt comes back after each `resolve` while an app keeps sending records that are dated before it, by a clock other than its unit's. So it does
if a slow unit writes often, but not between the two reads. A desk whose clock is ahead makes all units look slow. Setting the clock ends that.

**Test.** `OwnRecordsTest.butLateWaybillsAreNoSignOfASlowClock`, seen to fail without the fix. `aDoubtEndsThoughAUnitWithASlowClockKeepsAddingToTheSum` only backdated its
records, which is this bug. Its unit now has a slow clock, and another unit's record must raise the doubt if it is 1 ms older than the start, where it was 61 s.
