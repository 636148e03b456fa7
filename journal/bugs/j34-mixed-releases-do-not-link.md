# While hubs are upgraded, nobody proves for a while

Status: open

**Found by** [the rehearsal of the upgrade](../upgrading.md).

**How it shows.** With 20 to 40 of 60 hubs upgraded, neither side has 41. A hub also answers no complete query while it rebuilds its index, which once took 1,290 s for 280 million records.
Reads say `provisional`, and no record is lost.

**Cause.** Releases with different messages do not link, and an index of another version is rebuilt.

**Why it stays.** This is an argument, and no fix was built. The old releases cannot be changed, so a new hub would have to speak their messages. Those carry faults that were mended by changing them, and every
fault test would need a mixed twin. Proving with fewer than `R` would break claim 2. An old index lacks what the new rules of doubt read, so answering from it would be wrong.

**The way around.** Upgrade a few hubs first, and let them rebuild. Then do the rest without a pause.

**Test.** `PeerVersionsTest.aHubOfTheReleaseBeforeIsNotRefused`, expected to fail.
