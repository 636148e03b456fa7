# A hand-over carries only eight branches of a revoked log

Status: a limit, stated in [Limits](../../docs/reference/limits.md)

Two fixes were built and failed. A complete one would undo what revocation is for.

**Found by** the notes on [the hand-over](../hand-over.md), as an inference.

**How it shows.** Three hubs hold twelve branches of a revoked log, and are all replaced. The new ones hold eight. What
only the other four have is past the cut-off, so no answer changes unless that is later moved to one of them.

**Cause.** Hubs fetch what inventories list, and those list eight branches of a revoked log.

**The attempt.** A hub listed every branch for as long as it did not count in the newest epoch, when no proof uses its inventory. That needs no new format.
One seed of the simulator, with four new hubs or three, and the time until all had settled:

| Branches, and the change | Today | With the attempt |
|---|---|---|
| 12, all three hubs replaced | 8 held, 2.2 s | 12 held, 1.6 s |
| 120, all four replaced | 8 held, 1.1 s | 120 held, 10.4 s |
| 30 others at each hub, all four replaced | 8 held, 4.1 s | 120 held, 7.6 s |
| 120, one of four retired and four added | Not run | 36 to 56 held, 5.4 s |
| 12, all replaced, and then a new hub loses its disk | Not run | 8 held there |

It passes the test below, and still does not carry the branches in the usual change, where some hubs stay. Those settle at once, list eight again, and are followed. A hub
that recovers gets eight too. So it lengthens the pause in saving by the thief's choice, and promises nothing. It was not kept.

A wrong guess on the way: the first version listed all until the hub had settled, and carried 53 of 120. Retired hubs settle too.

**Why listing more does not help.** A branch is safe only if every hub that recovers or settles must fetch it, at any time, from hubs that count. Those inventories are the witnesses of
proofs. So all branches would be in every proof for ever, as before [the limit](../forked-logs.md), and a revocation would no longer end a thief's harm. A second, signed list beside the inventory would
keep proofs small. But no hub can tell which branches were saved, so it would have to wait for all, and a liar with the revoked key could
[keep every later hand-over waiting](j42-liar-uses-up-fork-quotas.md) with no cure left.

A second review weighed two more ways. Both end at the same choice, to wait for a branch or to promise nothing.

| Option | Why not |
|---|---|
| The revocation names every branch, so that a thief can add none | The authority cannot tell which were saved either. An unsaved one whose only hub dies would hold up every later hand-over and recovery, and the names would be in every proof |
| Hubs copy the unlisted branches when they can, and never wait for them | Retired hubs may be stopped before that is done, so the loss is only made rarer. A thief could still fill disks after the revocation |

**A second attempt: the revocation names the branches.** The names went into an `Expect` record before the revocation, and a hub listed each named branch that it held, beside the
eight. That needs no new format, a thief can add none, and nobody waits for a branch that no hub has. One seed of the simulator, with three old hubs and three new ones:

| Branches, and the change | Named | Held by a new hub | Bytes of a proof |
|---|---|---|---|
| 120, all replaced, as today | 0 | 8 | 2,699 |
| 12, all replaced | 12 | 12 | 3,370 |
| 120, all replaced | 120 | 120 | 19,463 |
| 120, one retired | 120 | 120 | 19,969 |
| 24, all replaced, and half came after the authority had looked | 12 | 19 | 4,126 |

It carries what is named, also where hubs stay. But the thief chooses how many there are to name, and each is then in every proof and decision for good, so revoking no longer ends the harm.
And the authority signs offline, so whatever is saved between its look and the revocation is still lost. It was not kept.

**What holds.** If a cut-off does move to a branch that no hub has, that unit's values are [in doubt](thief-counts-under-lost-cut-off.md).
`export` writes every branch that a hub holds, and `ingest` takes any number.

**Test.** `KnownLimitsTest.aHandOverCarriesEightBranchesOfARevokedLogAndAnExportTheRest` holds the limit and the way around it.
