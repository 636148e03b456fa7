# Three faults whose fixes were taken back

Status: open

| Fault | Test | Fix that was tried |
|---|---|---|
| A hub whose pulls take 800 ms gives them up, and spends its link on looking for stripes | `SampleTimeTest.aHubWhosePullsCrawl…`, expected to fail | ca430a4e: a late answer lengthens the timeout |
| With 10,000 units on three cold hubs, one record of 4,718 is unsaved five seconds after the load | `ManyUnitsTest.smallHubsThatStartCold…`, expected to fail | None. It passed with 9ad7996b, only by a change of timing, and is not traced |
| A unit whose roster has level 0.5 sends a large record in parts to a hub of 0.4.1, which cannot read them. This is from reading the code | None | 9ad7996b: the hub says first that it takes parts. The half that mends the unit's hello is kept |

The first two tests pass on 0.4.1.

**Why they were taken back.** With both commits, six other simulated tests failed, and the run was stopped before it ended. Which commit fails which was not found. The extra message of 9ad7996b changes the timing of every run.

| Test | How it failed |
|---|---|
| `LastCopyTest.hubsWaitUntilTheAuthorityGivesItUpAndThenGoOn`, fourth case | What must hold throughout the wait did not, after 6,250 ms. Trace this first, since it is no bound on time |
| `CatchUpTest.aSatelliteLinkIsKeptFull…` | 1.74 times the least time, for a limit of 1.55 |
| `CatchUpTest.bothWaysGoAtOnce…` | Seven hubs held about 600 records fewer than the holder in second 15 |
| `KnownLimitsTest.aLiarThatSpendsEachRenewedQuota…` | 9,350 ms, for a limit of 9,000 |
| `TimedRunTest.aSlowDiskShowsInTheStageThatWaitsForIt` | 450 ms, where over 500 is expected |
| `LogSendingTest.thenItSendsEachRecordOnceInOrderAndInLongerRuns` | No run was as long as expected |

So these six pass today with little margin, or by the luck of their timing. Taking the commits back mends none of that.
