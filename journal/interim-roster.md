# Taking a revocation past a change of hubs that waits

## The problem

The roster is one log. A change of hubs that was signed offline waits while too few hubs are up, and so did a stolen unit's revocation behind it.

## Options

| Option | Verdict |
|---|---|
| Sign no change of hubs without a hub | No. The authority is meant to be offline, and hubs can fail after the signing |
| Publish the whole file all the same | No. The thief is shut out only because nobody can save |
| Withdraw the change of hubs | [Built earlier, and dropped](bugs/hand-over-refused-after-signing.md). Any hub that has the withdrawn change stops the cluster until a loss is declared |
| Hubs heed revocations of a file that they have not taken | No. Answers would rest on something that no proof has |
| **A second branch that the whole roster abandons in advance** | Chosen |

The earlier attempt had the fork the wrong way round. It abandoned the branch with the change of hubs, which always needs force. Here the branch that is
abandoned has only revocations, seals, grants and orders, each of which the whole roster has too. So abandoning it loses nothing, and no rule of hubs or checkers changes.

The authority need not know which branch will be used. It signs both into one file, and goes on from the whole roster. The interim branch is the same records with the others
left out, so a later one always continues an earlier one. `submit` takes it only if the whole must wait and `W` hubs can save it, which also shows that the change has not taken effect out of sight.

A branch parts at each of the first four changes of hubs or of the level that no `--hub`, proof or export shows as published. With no such source, as for `revoke-token`, one parts at each of the last four that are under 30 days old.
At first there was only one, and [the guess could be wrong](bugs/second-change-of-hubs-blocks-revocation.md). A revocation [before the change that waits](bugs/later-change-of-hubs-blocks-revocation.md) needs no branch.

On five real hubs, goes and proofs from before and after the whole roster arrived passed `verify`, and the later proof passed the second checker.

## What is left

- In that run, `audit` could not judge an override that was made under the interim branch, and said unknown.
- A hub may have taken the change of hubs and gone down before passing it on. When it returns, the roster is forked until the newest file is submitted. That needs no force. Reasoned, not run.
- Enrolments stay behind, since a unit that the interim branch skipped would shift the ids of later ones. So the stolen device's replacement waits.
- The first test submitted just after two hubs had stopped. Their peer still listed them as in reach, so the whole file went out, and saving stopped. A hub can always fail just after the guard has looked.
