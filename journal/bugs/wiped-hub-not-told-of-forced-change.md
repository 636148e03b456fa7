# A forced change waits for a wiped hub that nobody may tell of it

Status: fixed

**Found by** the independent test of the operator's tools, with random runbooks under load.

**How it showed.** Two of three hubs lost `data/`, and one of them had outlived its first peers. After a forced change nothing was saved or proved, until somebody thought of `join`.

**Cause.** Two fixes did not work together. [A hub that counts](wiped-hub-forgets-its-peers.md) brings its roster to one that refuses it. After a forced change none counts
until [the lost hubs have been heard](force-with-lost-hubs-stops-all.md).

**Fix.** The guard is there for new hubs, which may have joined with a change that was never submitted. So any present hub that has settled in some epoch of its own now answers a
refusal. It also [calls former addresses](forced-change-never-reaches-moved-wiped-hub.md).

**Limit.** If every hub is new or lost, none has settled. The runbook says to submit the change at each.

**Test.** `FormerHubsTest.andOfAForcedChangeThatWaitsForIt`, which failed without the fix. The script now exits with 0.
