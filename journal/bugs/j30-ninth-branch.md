# A copy of a unit that would start a ninth branch can write no more

Status: a limit, stated in [Limits](../../docs/reference/limits.md)

Found by the repo's own journal.

**How it showed.** Hubs refuse it, and tell it to export.

**Cause.** The limit keeps a stolen key from growing every inventory and proof without bound.

**The attempt.** Other limits were tried in the simulator, with five hubs that a stolen key each tells other branches:

| Limit | Branches that the thief got | Bytes of a proof | The first honest copy that cannot save |
|---|---|---|---|
| 8 | 40 | 5,790 | The 9th |
| 16 | 80 | 10,110 | The 17th |
| 64 | 95 of 320 when that test ended, which we did not look into | Not measured | The 65th |

**Why no limit is a fix.** A complete proof must list every branch that may have been saved, at about 108 bytes each, and a decision must
hold its proof in 1 MiB. So with no limit, one stolen key stops every decision, [as it did in 0.1](../forked-logs.md). A hub cannot tell an
honest copy from a thief's, since both hold the key. So some honest copy is refused under any limit, and a higher one only costs more.

The copy could move its records to the end of a branch that hubs have. But a hub with fewer branches may have taken them already, and they
would then count twice, [as at a gap](j24-gap-that-nobody-fills.md). The new rule of the merge that is weighed there would allow it, and was
not built for the same reason. Even with it, copies that go on writing side by side would have to move their records again and again.

**What 0.4 adds.** That rule now exists. `muster carry UNITDIR` [moves the refused records](../copies.md#under-the-same-key) to the end of a saved branch, where they count once. The limit stays, for the reason above.

**Test.** `RewriteTest.asANinthCopy`, and `CarryTest.recordsOfARefusedBranchCountOnceAtTheEndOfAnother`.
