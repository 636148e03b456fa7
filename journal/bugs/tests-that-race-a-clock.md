# Seven tests raced a real clock

**Found by** CI, where the first failed by 1 ms and kept a whole batch of fixes out. A review of causes named the rest by reading.

| Test | Cause | Fix |
|---|---|---|
| `SharingProofsTest.soDoesAPauseThatOnlyTheHardwareClockSaw` | An age is the greater of two, and the wall clock's could lead by 1 ms. A pause adds only to the other | The monotonic clock is moved ahead first |
| `ExportIngestTest.newHubsAreNotComplete…`, `RewriteTest.pastAGap…` | They wanted a hub's explanation within 4 and 5 s | They ask until it comes, and every answer must exit with 3 |
| `RunningHubsTest.aHubThatIsCutOff…` | It had to finish within the real maximum age | The hub's clock stops at half of it |
| `RunningHubsTest.plainReadsSendNothingBetweenHubs` | A starved hub passed for one at rest | Each hub must also have ticked twenty times |
| `NetworkTest.aSilentLinkIsDropped…` | Its writer could stall while the hub counted silence | The loop that counts also writes |
| `ApiServerTest.anUploadOverTls…` | The timeout under test also bounded the handshake | If no upload began, the timeout doubles |

**Cost.** No assertion was dropped. `RewriteTest` now reads its explanation from `flush`, and not from `append`.

**Not done.** Only the first was seen to fail. `ConfirmedDecisionsTest.requireCrossedCount` still needs a fresh proof within 5 s.
