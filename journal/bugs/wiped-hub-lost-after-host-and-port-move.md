# A wiped hub is never found once its host and its port have both changed

Status: fixed

**Found by** the independent test of the fixes to links and roster changes.

**How it showed.** Three hubs each got a new host and port, one at a time. Later one lost `data/`. After 75 s it was still lost, with none of 4 records.

**Cause.** It had the roster of its enrolment, so it dialled old addresses, and listened at its old port on its new host. Its peers [called its old address](node-off-while-all-ports-move.md) and its new one, and never the mix.

**Fix.** They also call each earlier port on its present host.

| Option | Why not |
|---|---|
| Keep the folder's `roster` file up to date | It would not help a folder that is deployed again from its first copy, and it gives the roster a second home |

**Test.** `OperatorTrustTest.aHubThatHasMovedIsAlsoCalledAtItsOldPortOnItsNewHost`, which failed without the fix. It checks only whom a hub calls, since a hub with a loopback address binds that alone.
The script that showed it has real hosts, and now exits with 0.
