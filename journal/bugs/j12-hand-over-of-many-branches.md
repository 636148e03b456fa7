# A hand-over carries only eight branches of a revoked log

Status: open

**Found by** the notes on [the hand-over](../hand-over.md), as an inference.

**How it shows.** Three hubs hold twelve branches of a revoked log, and are all replaced. The new ones hold eight. What
only the other four have is past the cut-off, so no answer changes unless that is later moved to one of them.

**Cause.** Hubs fetch what inventories list, and those list eight branches of a revoked log.

**Why it stays.** This is reasoned, and was not built. A hand-over could be made to list and wait for every branch. But
no hub can tell which of them were saved, and a thief with a lying hub can leave more than the quotas let others fetch
([j42](j42-liar-uses-up-fork-quotas.md)). Revocation is the one cure for that, and it works by making those branches
unneeded. To need them again would let a thief block every later change of hubs. Waiting only for those that `b + 1` hubs
list would avoid that, but inventories would have to list branches that their frontiers do not: a new signed format, for
records that do not count.

**The way around.** `export` writes every branch that a hub holds, and `ingest` takes any number.

**Test.** `KnownLimitsTest.aHandOverCarriesEveryBranchOfARevokedLog`, expected to fail.
