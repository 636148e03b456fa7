# On sixty machines, a hub returns slowly and the crowd falls behind

Status: open

**Found by** one run each of `peak.json` and `crowd.json`, on build 2c1e6b0a. [The figures](../where-the-time-goes.md#after-the-changes) are beside those of 8a1e279f. Nothing was lost, and no answer was wrong.

**The return** [is fixed](pulled-runs-dropped-for-want-of-room.md).

**The crowd.** The three hubs with the most units fell behind and kept those units. `u0` had no save for 92 s, and 7% of reads were not `complete`. A tenth of the hubs lost over a quarter of their cores to their hosts.
`h0` was slow to prove from second 10, at a sixth of the load. Whether the [longer rounds of checks](../checks-in-a-crowd.md) had a part in that is unknown.

**Cause.** Those three were all the hubs that `u0` could reach, and a hub that was behind with other hubs' records saved nothing of its own. [That is fixed](../a-starved-hub.md).
One more run on sixty machines (fb326e16) had an acknowledgment p99 of 2.0 s, against 81, and 99.7% of reads were `complete`. They were other machines.

**What is left.** Its longest stall was 13 s, for a limit of 8.6, of a quiet unit from just before `h1` was killed. It is not traced. For the next eight seconds `h0` and `h2` lagged by up to 1.8 s, and gave handshakes only 10 to 27 ms in each second that we looked at.
A hub that is behind turns to its sockets only every 100 ms, so the units of a lost neighbour may get in slowly. Shorter turns [cost cold hubs seconds](full-cores-save-later.md).

On [the release's build](../sixty-machines-for-0.5.md#the-releases-answers) the longest stall was 7.0 s, for a limit of 5.4, and at another moment.

**Test.** `StarvedHubsTest` and `WorkOrderTest`, for what is fixed.
