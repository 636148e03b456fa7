# A go rests on one hub's word

Status: fixed

**Found by** the design of decisions.

**How it showed.** A hub signs that a closed road is open, with a true proof of its frontier. `decide` gave a go. A
full audit later proved that hub a liar.

**Why one hub's proof cannot do.** Heads and inventories commit to each unit's log, and nothing commits to the records of one key.
Take two clusters that differ in one record of some other unit: a closure in the first, whose hub lies, and a note in the second, whose
hub is honest. The dispatcher sees the same answer in both, and otherwise only different hashes of records that it has not read. That
leaves reading every log, 40 million records a day, or hearing another hub. A log that commits by key is no way out, since a destroyed
unit of an earlier release never signs such a head.

**The first attempt** had the dispatcher ask all other hubs over HTTP, under three rules. Each decided on clean data at an honest hub, among five
real hubs with `f` and `b` of 1, and with `--fresh 10s`. The backlog was 100 MB at the asked hub, and the hubs' links had 8 Mbit/s in all. The table counts goes.

| The second hub must give | Idle | A sum that gets up to 50 additions a second | Another unit's backlog | The dispatcher's own delivery behind a backlog |
|---|---|---|---|---|
| Nothing, as in 0.3 | 4 of 4 | 4 of 4 | 3 of 3 | 3 of 3 |
| The same bytes at the same frontier | 4 of 4 | 4 of 4 | **0 of 3** | **0 of 3** |
| The same bytes at its own fresh frontier | 4 of 4 | **0 of 4** | 3 of 3 | **0 of 3** |
| A go of its own, with its own proof | 4 of 4 | 4 of 4 | 3 of 3 | **0 of 3** |
| **The fix:** the same bytes at a lean frontier | 4 of 4 | 4 of 4 | 3 of 3 | 3 of 3 |

Each of the three turned right goes into no-gos when a unit came back with a backlog, so none was kept, and a fix was called impossible. That
took for granted that the frontier is all that the asked hub holds, and that the dispatcher must hear of its own records from a hub.

**The fix** is [confirmations](../confirmations.md).

**Tests.** `ConfirmedDecisionsTest` has the lying hub and each column. It replaces `DecisionAuditTest.oneLyingHubGetsNoGo`, which was expected to fail.
