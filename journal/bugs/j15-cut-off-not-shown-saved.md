# `revoke` signs cut-offs that are not shown to be saved

Status: not a bug

**Found by** [the design of its guard](../lost-cut-offs.md#the-guard-in-revoke).

**What happens.** A proof carries `R` witnesses, so where `R < W` it cannot show `W` holders. `revoke` signs from `min(W, R - b)`, and prints the count.

**Why that is right.** The command claims nothing that it has not seen. To insist on `W` would refuse every offline revocation at 20 hubs, and every one during an outage, while the thief goes on writing. Nor would it be enough, since
a forced change can lose a saved cut-off too. What must hold is that a lost cut-off misleads nobody. That was not so at f41f734, and [now is](thief-counts-under-lost-cut-off.md): each value that it touches has a doubt, and
`decide` refuses it, until the unit is revoked again.

**Test.** `StaleProofTest.anUnsavedCutOffIsSignedOnlyOnRequestAndItsLossGivesNoGo`.
