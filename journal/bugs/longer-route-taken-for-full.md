# A route that has grown longer is taken for full for most of an hour

Status: fixed

Found by reading, in an independent test of [the spacing of bundles](routed-manifests-fill-narrow-link.md), which brought it in.

**How it showed.** In the timed simulator a routed hub's delay rose from 5 to 300 ms. Over 100 s later, saves that needed it still took more than 2 s, and some over 2.5.

**Cause.** A route's queue is its round trip less the least one. That was forgotten by 0.2% for each sample, and a route that seems full gives a sample only every 2.5 s.

**Fix.** It is forgotten at 10 ms a second. Those saves take 1.5 to 1.8 s.

**Test.** `DamagedLinksTest.aRouteThatHasGrownLongerIsNotTakenForFullForLong`, seen to fail without the fix. It was not run on real hubs.
