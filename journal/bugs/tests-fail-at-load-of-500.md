# Three tests failed at a load of 500 on 32 cores

**Found by** a run of CI beside other work. An earlier run, at a load of 150 to 300, had passed.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `SigningTest.aRevocationNeedsOnlyTheRecordsAroundItsCutOff` | Its set-up had saved 19,112 of 30,000 records after 60 s, and was still saving | The wait was a threshold of speed | It is now only a guard against a hang |
| `NetworkTest.aHubThatReleasesAFloodWithOnePacketIsRefused` | A broken pipe, after 13 s | Probably the hub closed a link that was silent while the test compressed its flood | It compresses first |
| `GivenUpLogTest` | No hub gave up the damaged records | Not traced. The test dropped the outcome of `roster submit`, so the log does not show whether the change was taken | It submits until the change is taken, and shows a refusal that lasts |

No assertion was dropped. **Cost.** None.
