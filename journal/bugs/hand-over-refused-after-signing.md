# A hand-over that must wait is refused only after it is signed, and holds up later changes

Status: fixed. With no hub to ask, revocations now [pass the change that waits](waiting-change-of-hubs-blocks-revocation.md)

**Found by** a review of [the guard in `submit`](hand-over-guard-counts-lost-hubs.md), as a lead.

**How it shows.** With too few hubs up, `roster retire-hub` signs, and `submit` refuses. The roster is a log, so a revocation that
is signed next is refused with it. The cluster goes on as it did, and both take effect once the hubs are back.

**Fix.** With `--hub`, signing asks `submit`'s question first, waits up to 5 s for hubs to come into reach, and otherwise signs nothing. An earlier version only printed the answer, beside
"Signed", when it was too late to act on. To sign for hubs that will be back by the time the file arrives, leave out `--hub`. A revocation on top of a change that already waits is still signed.

**What is left.** With no hub to ask, nothing can be known at signing. A proof given with `--seen` shows who was up when it was made, which is no better a guess than the operator's.

**The attempt at the rest.** `revoke --hub` withdrew a change of hubs that had to wait. It signed on the hub's roster, and abandoned the rest as `resolve-fork` does. That passed the test below.
It then ran on five hub processes, two of them down, with a replacement waiting:

| Who else had the withdrawn change | The revocation | Afterwards |
|---|---|---|
| Nobody | Saved | The replacement was signed again, and worked |
| The new hub, which had been joined and started | Saved | Once it was enrolled again, saving stopped |
| A hub that had taken it, and gone down before passing it on | Saved | Once that hub returned, saving stopped |

Hubs that see an abandoned change of hubs [must stop](../hand-over.md) until a loss is declared, since records may have been saved under it. The authority cannot know who has a file that it has signed.
So the attempt traded a delay that the operator is told of for a later outage, and was not kept.

| Other option | Why not |
|---|---|
| Let the old hubs go on saving and proving under the longer roster | Retired keys could then prove a roster that retires them, which is what a [pin](j39-retired-keys.md) rules out |
| A later record that cancels the epoch, once `W` hubs swear that they never entered it | Reasoned, not built. It needs a new statement in every standing, and a second way to settle, to spare the mark of a forced change |

**The way around.** Bring hubs back, or force a change on top, which gives what forcing at first would have given. If the file has gone
to no node, destroy it and put back the authority's last backup.

**Tests.** `SigningTest.aHandOverThatMustWaitIsNotSignedAndSoHoldsUpNoRevocation`, and `aDryRunSaysThatTooFewHubsAreInReachForTheHandOver`.
