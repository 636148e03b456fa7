# A fresh read had every log's head checked twice

**Found by** counting a hub's rounds of checks by their reason, on release 0.4.1.

**How it shows.** At the peak a hub checked about 330 heads more for each fresh read than its plan needs. No answer was wrong.

**Cause.** A reader sends the loop word of its read, and then begins to wait. The loop asks before each event whether anyone waits, and so learned of the wait first.
It took that for a reader who needs all logs at once. The round that is meant for the read followed half a round trip later.

**Fix.** At a busy hub, a wait with no word gets its first round 5 ms after it begins.

**Test.** `LivePathTest.aFreshReadGetsOneWholeRoundAndThenOnlyWhatItsWitnessesList`, which had given the two events in the other order.
