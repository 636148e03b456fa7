# A liar with a unit's key can keep reads `provisional` until the unit is revoked

Status: a limit, stated in [Limits](../../docs/reference/limits.md)

Fixed once the liar stops. It stays while it goes on and exactly `R` honest hubs are up.

**Found by** the notes on [forked logs](../forked-logs.md).

**How it showed.** Of four hubs with `f` and `b` of 1, the two honest ones that are up each hold sixteen other branches.
Each may fetch only eight from the other. The liar is gone, and no read is complete again. With five hubs and only the liar gone,
the same attack failed: what one hub fetched gave it a second lister.

**Cause.** With exactly `R` hubs up, any branch that one of them lists may have been saved, so a complete read needs them all. The quota was for life.

**The part that is fixed.** A spent quota is renewed if `R` hubs are heard, and fewer would be without the peers whose quotas are spent. That happens after `max_age` in that state, and
then each time that total has doubled. In the simulator, with a `max_age` of 5 s, 16 branches at each hub are complete within 30 s, and 40 within 90 s.

| Option | Why not |
|---|---|
| Renew at intervals, always | A liar grows every proof while all is well |
| Renew when blocked, at a fixed rate | A liar adds eight branches at each hub every `max_age`, for as long as `f` hubs are down. By arithmetic, 41 hubs then pass the 1 MiB that a decision can record in a quarter of an hour |
| **Renew when blocked, ever more slowly** | About 20 renewals in a year. Any attack that ends is got over |

**Why no quota fixes the rest.** A hub cannot tell an honest peer from the liar, so it allows each the same `q` branches by a given time. An honest peer holds its own 8 and the liar's `q`, and all of
them are needed. So `q` would have to be at least `8 + q`. The test with a liar that spends each renewal shows it: no read is complete after 90 s.

That proof assumes that a branch does not show where it came from. If each hub signed for the branches that it passed on, a chain of `b + 1` signers would include an honest one, and could be taken
freely. That needs a new signed format and stored chains, and was not built. No answer is wrong meanwhile, and revoking the unit ends it.

**Tests.** `ForkLimitTest.readsAreCompleteAfterALiarHasGivenEachHubOtherBranches` failed without the fix. `aLiarThatGoesOnAddsBranchesEverMoreSlowly` holds the bound.
`KnownLimitsTest.aLiarThatSpendsEachRenewedQuotaKeepsReadsProvisionalUntilItsUnitIsRevoked` holds the limit, and shows that revoking ends it while the liar goes on.
