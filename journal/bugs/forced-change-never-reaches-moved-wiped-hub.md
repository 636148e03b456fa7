# A forced change waits for ever for wiped hubs, if the hubs have ever moved

Status: fixed

**Found by** the independent test of the operator's tools at bb20bcd4.

**How it showed.** Three hubs had moved to new ports. Two lost `data/`, and were started after a forced change. For 90 s nothing was saved or proved, until `join` was run at each.

**Cause.** A wiped hub has the roster of its enrolment, so only [a call at its old address](node-off-while-all-ports-move.md) reaches it. Only a hub that counted made those calls, and after a forced change none counts
until the lost hubs have been heard. [An earlier fix](wiped-hub-not-told-of-forced-change.md) had lifted that condition only for answering a refusal.

**Fix.** One condition for both: the caller is a present hub that has settled in some epoch of its own. That still keeps a new hub from spreading a change that was never submitted.
It covers retired hubs too, since an ordinary hand-over may wait for one that has moved.

**Cost.** The calls, one every 5 s, begin during a hand-over and not after it.

**Test.** `FormerHubsTest.soIsOneThatHasGoneBackToItsOldPort`, seen to fail without the fix. The tester's script is right.
