# A cancelled ref still holds stock, or takes again

Status: fixed

**Found by** a review of cancellations.

| How it showed | Fix |
|---|---|
| Two units took under one ref. A cancellation put back one take, with a warning, and ended the doubt on the other | It is refused until `--taken-by` says whose stock comes back |
| The other take was still queued, or the cancellation had no hub, so there was not even a warning | The merge doubts a take whose request id a void take of the sum has |
| A restored unit took from a second key on another branch. That decision was a repeat, so its take was not found | A cancellation reads the ref's history, and not its value |
| Any other unit could take under a cancelled ref, even the one that had cancelled it | A decision that takes stock looks for the ref in the kind `cancellation`, which costs one question |

**Cause.** A ref belonged to its unit when it took, and to the cluster when it was cancelled.

**Why not put back every take.** The same command is typed by someone whose truck never left, someone who removes a double entry, and a depot that numbers its trucks as its neighbour does.
For the last two that would make stock out of nothing, and so a wrong go. Nor can a second unit's take be refused outright, since 0.3 promised refs for each unit.

**What is left.** Takes from different keys that do not see the cancellation are in [the limits](../../docs/reference/limits.md). After one of two takes from the same key is cancelled on purpose, the doubt stays until a count.

**Tests.** In `CancellationTest`, `aCancelledRefTakesAtNoUnit`, `aTakeThatTheCancellationCouldNotSeeIsInDoubt` and `allThatARefTookOnTwoBranchesComesBack` failed without the fix.
`aRefOfSeveralUnitsIsCancelledOnlyForThoseThatAreNamed` has the new option.
