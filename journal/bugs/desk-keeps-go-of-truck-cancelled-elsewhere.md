# A go stayed on the desk after its truck was cancelled elsewhere

Status: fixed

**Found by** a search for more cases of [a replayed go](desk-shows-go-for-cancelled-truck.md).

**How it showed.** The page went on saying GO after a cancellation from another tab, the command line or another unit. After a restart of the unit, the cancelled truck's ref was only "ALREADY GONE AHEAD".

**Cause.** The page followed a decision only until it was saved, and heard only of its own cancellations.

**Fix.** It follows the decision for as long as it is shown: at the unit, and in the hub's history of the ref. A used ref is looked up, and is CANCELLED if all its takes are. Having `/v1/decided` ask the hub was rejected, since a frozen hub would then hold up the word on saving.

**Cost.** One small read of the hub every 6 s while a go is shown. With no hub, or a token that may not read decisions, another unit's cancellation is not seen. After ten minutes the unit forgets the request, and the page says so.

**Test.** `desk.test.mjs`: "a go on the page ends when its truck is cancelled elsewhere".
