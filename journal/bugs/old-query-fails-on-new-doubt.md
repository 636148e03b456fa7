# 0.2's `query` cannot read a kind in which one key has a new cause of doubt

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** Once one sum was overdrawn, 0.2's `query --kind supply` at a new hub exited with 1, "The reply is
not from a Muster hub". The changelog had no step for readers, and a rehearsal on clean data does not show it.

**Cause.** The client ignores unknown fields, but its causes of doubt were a closed enum.

**Options.**

| Option | Why not |
|---|---|
| Leave `cause` out for the new ones | 0.2's command would work, but the API says that the field is always there, so other programs would break |
| Send the nearest old cause | It would be false, to every reader for ever |
| Keep new doubts from old clients | They would show a doubtful value as clean, and the hub would keep code only for them |
| **Break them, with an upgrade step (chosen)** | They fail, and never show a wrong value |

**Fix.** Upgrading readers is now the changelog's first step, which works since new readers can ask old hubs. From
this release an unknown cause is read as `other`, and the API says that causes may be added. **0.2's readers still
fail** until they are upgraded, so the script that showed it still exits with 1.

**Test.** `ApiJsonTest.aDoubtOfAnUnknownCauseIsStillADoubt`.
