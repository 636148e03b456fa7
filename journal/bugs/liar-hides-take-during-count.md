# A lying hub hides a take that is made while `count` waits for it

**Found by** a review of the [fix for forged rows](liar-forges-row-to-supersede.md).

**How it shows.** A clerk counts 500. While the command waits for the lying hub, another unit takes 100. The hub puts the take in its frontier and leaves it out of its answer. The sum is 500 for 400, with no doubt.
The hub can likewise call a record of those seconds a duplicate. In `decide --cancel` it can leave out a take, whose stock then stays subtracted.

**Cause.** The count covers the whole frontier, and only the hub says which of its records are on the key. Logs are ordered by position, so no short proof shows that a key has no further record.

**Fix.** The times in signed heads clear the logs that were idle. If any other is left, `CountMoment` has other hubs confirm the answers. A liar can claim to be cut off, and a count must work there.
So with no confirmation, the count covers each busy log only up to its last record, in the sum or its sheets, that is proved to be from before. What the hub hides then lies outside the count, and the merge adds it.

A decision lists its takes, and is proved by hash. If `decide --cancel` would put back only some of them, it demands a confirmation.

| Weighed | Why not |
|---|---|
| Check every record of every busy log | It needs a token for every kind, and thousands of records a second |
| Have the merge doubt a covered record that is dated after its count | It would doubt each count beside a fast clock, and those of 0.4.0 |
| Always cut the busy logs short | Each count would read the sum's whole history |

**Test.** `HiddenRowsTest` replaces `ForgedRowsTest.aTakeDuringACountCannotBeHidden`, whose cluster had no budget for a liar. It has one, hides the take from every answer, and also compares random stories at a cut-off hub and a trusted one.

**Cost.** A count beside busy logs waits for confirmations, for up to 2 s each, and reads the sum's history if one does not come. An id does not show its branch, so of a forked log it names the last 64 such records. If all are on another branch, the busy one's are added with a doubt, until a count is confirmed or finds that log idle. A cancellation of a decision that is partly cancelled needs a second hub, unless the unit's own outbox has it.
