# Tests that changed with sparse frontiers and asked reports

| Old | New | Why |
|---|---|---|
| `RunningHubsTest.readsSendNothingBetweenHubs` | `plainReadsSendNothingBetweenHubs`, whose last query is no longer fresh, and `AskedReportsTest` | A fresh read now asks for reports. The new test bounds what that costs |
| `CodecTest.deltasAreAddedOnlyToAsManyValuesThatHaveRoomForThem` | `SizesTest.growthMustFitItsBase` and its twin test | `Sizes.grown` replaces `Deltas.addTo`, with the same two refusals |
| `RunningRootTest` | `RunningTreeTest` | It follows the class, and compares the entries too |
| `ShortProofTest` | `ProofReachTest`, with the same cases | "Short proof" now means something else |
| The fault simulator's reads | Every third also asks for reports | So that seeds reach the new message. It changes each seed's timing |
