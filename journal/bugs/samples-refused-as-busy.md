# A hub in a partition refuses samples as busy

Status: fixed

**Found by** the history checker, as [`refused_in_partition`](refused-in-partition.md) in `island-lost.json`.

**How it showed.** `h4` was asked for 8 samples a second, and each took 39 s. It took 256 at once, and answered the rest with 503.

**Cause.** We expected the sampler's budget of CPU. A trace showed 251 surveys open with hardly a job waiting: the hub [paced its link at 20 kB/s](starved-node-underrates-its-uplink.md).
Each new request then added its own messages to that queue, so none ended until the rate came back. A link that is really thin would do the same.

**Fix.** Besides the pacer's, `OpenSurveys` runs at most 20 surveys of one scope, and a further request shares [the next](shared-sample-calls-known-loss-available.md). Only a request unlike all of 256 running surveys is refused.

**Cost.** Requests that share a survey get the same stripes, and it may have begun before they were made.

**Test.** `SampleTimeTest.requestsThatComeFasterThanSamplesEndAreAllAnsweredWithLittleMoreWork`. Without the fix, its 600 requests each ran a survey. The old limit was in `Sampler`, outside that test.
