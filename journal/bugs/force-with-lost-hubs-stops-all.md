# A forced change stops a cluster in which more than `f` hubs are lost

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** Two of four hubs had lost their disks and caught up. After `roster set --force`, nothing was
saved or proved.

**Cause.** A lost hub had no part in a forced change, and waited for `R` hubs that count. Those waited for `R` that are
not lost.

**Fix.** `HandOverRule.excusesLoss`. While a hub that is not lost has yet to settle in a forced epoch, a lost hub drops its mark
once it holds what is expected and all that every other hub but `b` lists. It then settles like a new hub.

| Option, each reasoned | Why not |
|---|---|
| A lost hub settles once it holds the expected records | An empty disk cannot tell a change that was forced today from one of last year. Empty disks would vouch for each other ever after |
| It settles at once under the chosen conditions | The last sound hub follows it, nobody is waiting any more, and the other lost hubs still lack `R` |
| It hears `R` others | Some may have saved in the new epoch already, and the `b + 1` shared hubs may be the lost ones |
| The change names the loss notices that it excuses | Exact, but a new format, and the offline authority has no list of them |
| Refuse to sign | Only with `--hub`, and the operator has to give many hubs new keys |

**Limits.** If every hub is lost, none is waiting, so the change must also bring in a new key. With `--hub`, the command says so and signs
nothing. Beyond the budget, a hub that slept through a forced change, or a liar, can excuse later losses. Those hubs then have all that
any but `b` hubs have, and their answers say that a loss was declared.

**Test.** `HandOverTest.aForcedChangeEndsTheWaitOfHubsThatAreLost` stalled without the fix, and its neighbour shows that an old forced change excuses
nothing. `HandOverModelTest` has the story `FORCED_WITH_LOST_DISKS` at five sizes, with a liar that may now also deny having settled. `Setbacks` draws it in the
simulator, where 8 of seeds 1 to 200 stall without the fix. The script `force-with-lost-hubs-stops-all` now exits with 0.
