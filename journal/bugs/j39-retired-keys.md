# Keys or disks of `R` retired hubs give a stale `complete` proof

Status: a limit, stated in [Limits](../../docs/reference/limits.md)

Proved impossible for a checker that knows only the cluster id. Fixed for all who know more.

**Found by** the project's own guarantees.

**How it shows.** All hubs are replaced, and a record is saved. `R` images from before are started where no present hub
reaches them, and prove the old roster current.

**Proof.** Take a second history, in which the power failed at the moment of the images, the roster never changed, and the same `R` hubs are started at the same
later time. They hold the same bytes and hear the same messages in both, and so sign the same proof. In the second, `R` honest hubs are up, so they must prove, and the checker must accept.
It sees nothing else, so it accepts in the first. A fix must therefore give the hubs or the checker something that differs between the two histories, or break a promise in the second:

| Option | What it does here |
|---|---|
| Hubs erase their keys when retired, or use keys that evolve | The images were taken before |
| A hub that was off for long waits for a peer that was not | After a long power cut there is none, and nobody proves again |
| Rosters expire | The offline authority must sign at intervals, and the checker needs a clock. A cluster whose authority is out of reach stops proving, which is the case that Muster is for |
| Confirmations | Built. They count only from hubs in service, so one retired key with one liar can no longer sign an answer over an honest proof. But `R` is more than `b`, so the images confirm each other in their own epoch |
| Tell the hubs | Built. Honest images are [told within seconds](retired-hubs-that-know-no-present-hub.md) if they are at any address that they have had, or know a present hub |
| Tell the checker | Built. `decide` refuses once its unit has a later roster, and `verify` once one is pinned |

The folders that `init` made are such images too, once the cluster has grown. Two of a first three that are set up again, and reach no other hub, are `W` of the only
roster that they know, and prove it empty. That was read in the code, and not run.

`query` and the console check no proof, and believe the hub whose token they were given, as they would believe any liar. The limit is in `docs/reference/limits.md`.

**Test.** `KnownLimitsTest.theImageOfARetiredHubThatNoPresentHubReachesProvesNothing`, expected to fail.
