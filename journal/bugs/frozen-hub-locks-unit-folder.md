# A `decide` at a frozen hub keeps every other command out of its unit

Status: fixed

**Found by** the independent test of less used paths.

**How it showed.** With no `muster unit` running, six overrides were started at a frozen hub. Each kept the folder for its 36 s. Two gave up after two minutes and recorded nothing, and an `append` of a closure took 103 s, or failed.

**Cause.** `decide` and `resolve` open the unit to learn where its log ends, and keep it open so that its queued records reach a hub. A command answered a knock only while it waited for receipts.

**Fix.** Their log answers a knock every half second between its calls. The write that follows was already conditional on the log's end, as it must be beside a running unit.

| Option | Why not |
|---|---|
| Close the unit before each read | Queued records would stop on their way, and the read waits for them. Each reopening also waits to hear a hub |

**Cost.** If the other command leaves before the backlog is sent, the decision is a no-go that says to run `flush`.

**Test.** `WriteCommandsTest.aDispatcherThatWaitsForAHubLetsOthersWriteAndThenSeesTheirRecords`. With the knock unanswered, its `append` failed after two minutes.
