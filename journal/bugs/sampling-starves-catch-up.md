# A hub's own sampling starves its catch-up

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Behind 1 Mbit/s, a hub that lacked 7 MB all but stopped.

**Cause.** It sampled a stripe of the gap every 10 s on no budget, which delayed its pulls, which started
rebuilds.

**Fix.** That of [thin-rejoin-stalls](thin-rejoin-stalls.md). Records that are arriving need no sample to show
that they exist.

**Test.** `SampleTimeTest.aHubWhosePullsCrawlSpendsNoneOfItsLinkOnChecksOrRebuilds`, which fails without
the fix. The script exits with 0.

**Cost.** `status` shows no verdict on a gap during a slow catch-up. `muster sample` still gives one.
