# A cluster token is slow at a cut-off site

**Found by** a tester with the manual, and by `depots.json`.

**How it showed.** With frozen peers, `decide` took 6 to 22 s with a cluster token, and 2 s with the hub's own. In the first 30 s after that hub's restart it took over 70 s, and then went ahead past a closure that the hub held.

**Cause.** A reader cannot know that it is cut off just because one hub is, so each fresh read tries the others. A decision makes two such reads there, a short one and then a full one.
A hub that has just started refuses cluster tokens for 30 s. The reader took that one refusal as final, and waited for every silent hub to time out.

**Fixed.** While only silent hubs are left, a hub that was unavailable is asked again each second. The override then heeds what it holds.

**The second search is gone too.** A fresh read that follows a failed search within a second, with less time to wait, is the rest of the same wait, and stays at the hub that answered.
With four of five hubs frozen, `decide` took 6.3, 6.4 and 6.3 s before, and 3.5, 3.6 and 3.5 s after, in turn. With the hub's own token it takes 0.7 s. The one search is what a cluster token is for.
The test is `MovingReadersTest.aDecisionThatNoHubCanProveSearchesOnlyOnce`.
