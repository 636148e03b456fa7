# A lying hub hides a used ref from a restored unit

Status: fixed, but for a ref that is used on another kind with a hub's own token, which is in [the limits](../../docs/reference/limits.md)

**Found by** a review of confirmations.

**How it showed.** A hub refused the search for the ref's decision with a 403, and listed no kinds. The restored unit searched nothing and gave a second go, whose take the hubs count as a repeat.
So goods left and the sum did not fall. A liar can refuse any token, and not only one that names its kinds.

**Fix.** The dispatcher also searches each kind that its terms name. It has just read those, so a refusal there is a no-go.

**What is left.** The first take may be from a kind that the hub does not list. Both sums are then right, and the ref is in doubt. A [cluster token](../cluster-tokens.md) closes this. Only its hub knows any other token, so the lie has the same bytes
as [an honest refusal](ref-takes-again-from-unread-kind.md). Refusing both would stop all takes of a restored unit whose token names its kinds.

**Test.** `EasierAnswersTest.aRestoredUnitFindsItsRefThoughTheHubRefusesDecisionsAndListsNoKind`.
