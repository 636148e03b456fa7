# Three tests failed at a load of 500 on 32 cores

**Found by** a run of CI beside other work. An earlier run, at a load of 150 to 300, had passed.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `SigningTest.aRevocationNeedsOnlyTheRecordsAroundItsCutOff` | Its set-up had saved 19,112 of 30,000 records after 60 s, and was still saving | The wait was a threshold of speed | It is now only a guard against a hang |
| `NetworkTest.aHubThatReleasesAFloodWithOnePacketIsRefused` | A broken pipe, after 13 s | A hub closes a link that is silent for 7 s, and the test's own end sends no pings | In that class no link ends for silence, unless a test asks for it |
| `GivenUpLogTest` | No hub gave up the damaged records | Hubs code a log into columns once it has been idle for 20 s. The test rotted only the replicas, so on a slow run the hubs had a copy to mend them from | It deletes the columns too |

**How they were traced.** A sleep of 9 s after the handshake gives the broken pipe. A sleep of 35 s before the hubs are stopped gives the log that
nobody cuts. With the fixes, both tests pass with those sleeps in.

**Wrong guesses.**

- That the flood's compression was the one slow step. Moving it before the handshake left every other step, in every test of the class, open to the same stall.
- That `roster submit` had been refused. The test was made to submit until the change was taken, and still failed with the sleep. It submits once again, and must succeed.
- That a hub heard of the forced change before it heard of its own damage. Holding that news back for 5 s did no harm.

No assertion was dropped. **Cost.** None.

## A gateway's start, at a load of 350

In one run of CI on 7571281e, beside other work, `PhonesTest` and `PhoneFaultsTest` each gave up on a gateway after 60 s. Both had made their certificate, and had begun to start their HTTP server.
With the tests' flags, such a start takes 2.6 to 2.8 s of CPU. It took 9 to 14 s on the clock at a load of 320, in three tries, and none hung. Some cores then had far more than their share of the load,
so we put the two failures down to that. No thread dump was taken, so a hang is not ruled out. The tests are unchanged.
