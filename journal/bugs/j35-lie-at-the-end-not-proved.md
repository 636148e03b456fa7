# J35: a lie that ends with the load gives `not_proved`

Status: fixed

Found in a scenario's run, and left unexplained.

**How it showed.** In the timed simulator too, for `stale` and `omit`.

**Cause.** The scenario runner, and not the hub. It took the last proofs a second after the lie ended, if all was saved
by then. The history checker disregards a hub's reads for 2 s after a lie, and so found no last proof of that hub.

**Fix.** Both runners wait those 2 s out. The checker is unchanged.

**Test.** `TimedRunTest.aLieThatEndsWithTheLoadLeavesTimeForALastProof`, seen to fail without the fix. The runner of real
hubs has the same change, and was not run on this case.

The row also says that a lying donor delays repairs by 3 s. That is the time that a liar is allowed to cost.
