# A lying hub hides a take that is made while `count` waits for it

Status: open

**Found by** a review of the [fix for forged rows](liar-forges-row-to-supersede.md).

**How it shows.** A clerk counts 500. While the command waits for the lying hub, another unit takes 100. The hub puts the take in its frontier and leaves it out of its answer. The sum is 500 for 400, with no doubt.
The hub can likewise call a record of those seconds a duplicate. In `decide --cancel` it can leave out a take, whose stock then stays subtracted.

**Cause.** The count covers the whole frontier, and only the hub says which of its records are on the key. Logs are ordered by position, so no short proof shows that a key has no further record.

**Ways weighed.** A confirmation would show it, but a liar can claim to be cut off, and a count must work there. To check every record of every log since the command began, the unit would need a frontier of that moment, which only the same hub can give, and a token for every kind.
The times in signed heads clear the logs that were idle, but not the busy ones, and the take's is one of those.
A merge rule could doubt a covered record that is dated after its count and not named by it. That would doubt each count beside a fast clock, and has not been built.

**Way round it.** `count --seen` with a confirmed proof asks for no such answer.

**Test.** `ForgedRowsTest.aTakeDuringACountCannotBeHidden`, which is expected to fail.
