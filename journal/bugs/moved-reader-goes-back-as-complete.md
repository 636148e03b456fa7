# A reader that moved was told that a closed road is open

**Found by** a tester's script, `moved-reader-goes-back-as-complete`.

**How it showed.** A feed showed a Java client a saved closure. Its hub died, and the next was cut off. The first answer there was provisional, and the second was "open", complete.

**Cause.** `ClusterConnection` trusted a hub once it had been asked a fresh read, even if that read failed. Feeds added nothing to what the client remembered having seen.

**Fix.** `CaughtUpHubs` spares a hub the fresh read only if it has completed one that began after the last reply of any other hub, by any route. A feed's cursor is added to `ReadSoFar`.

**Test.** `MovingReadersTest.aHubThatIsBehindIsNeverCompleteForAReaderThatAFeedShowedMore`, and the seeded stories of `CaughtUpHubsTest`, which model cuts and overlapping reads.

**Cost.** While no hub completes a fresh read, each plain read at a new hub waits 750 ms, and one in every 10 s waits 3 s. An open stream is still labelled by its own hub alone, even if queries have moved on.
