# Tests that the rolling upgrade and the admin tools changed

| Old | New | Why |
|---|---|---|
| `PeerVersionsTest.aHubOfTheReleaseBeforeIsNotRefused`, expected to fail | `NetworkTest.aHubOfThePreviousReleaseIsLinkedUntilTheLevelIsOn`, and `launch/upgrade/rolling.test.mjs` | It dialled as 0.2, which is no longer the release before. The new ones demand a link, and saving and proving across it |
| `NetworkTest.strangersAndBadFramesAreRefusedAndDisturbNobodyElse` | The same, over one more protocol | A stranger that speaks 0.3's is refused as too old, like those of 0.1 and 0.2 |
| `SegmentFuzzTest.aSegmentOfAnotherVersionIsRefusedAndLeftAlone`, with version 3 | With version 4 | Version 3 is now known |
| `TestCluster.small` | The same bytes, made with the level of 0.3 | `FormatTest` pins the hash of a file that starts with its genesis |
| `SigningTest.aHandOverThatMustWaitHoldsUpNoLaterRevocation`, expected to fail | `aHandOverThatMustWaitIsNotSignedAndSoHoldsUpNoRevocation` | It signed with no hub to ask, which [stays a limit](bugs/hand-over-refused-after-signing.md) |
| The script `hand-over-guard-counts-lost-hubs`, and its control | `SigningTest.savingGoesOnAfterAHandOverThatLostHubsCannotMakeIsRefused` | The script needs `roster add --hub` to sign a change that cannot be handed over, and now exits with 2 because that is refused. The test has the same story: signing is refused, a change signed offline is refused by `submit`, and saving goes on |
| `KnownLimitsTest`, two cases that were expected to fail | The same two scenarios | They now assert the limit that the manual states, and that its way around works |
| `FormerHubsTest.norAtOneThatHoldsAsManyRecordsOfAnotherBranch` | The same, with the two full hubs' reserves deleted | A full hub now pulls into its reserve once saving has stopped, so it no longer lacked the branch, and the change was rightly signed with both. A first guess, a race at the start, was wrong |
