# Lost public hubs could be replaced only by force

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** Both public hubs of five were destroyed, within the budget. Each survivor reached no other, so `submit` refused the swap everywhere.

**Cause.** The guard counted the hubs in reach before the change, though the change is what connects them.

**Fix.** A hub behind NAT that reaches nobody knows nothing of the others behind NAT. If the change brings a public hub, the guard counts them as able to come. `submit` says to repeat it at each.

**Cost.** If too few of them do come, the hand-over waits, and `submit` exits with 3 until it is forced. A hub that is merely cut off lets such a change through too.

**Test.** `ChangesBehindNatTest.lostPublicHubsAreReplacedWithNoForceAndAnEmptiedHubFindsTheNewOnes`.
