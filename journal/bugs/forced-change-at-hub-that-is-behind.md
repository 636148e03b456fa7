# A forced change expects only what the named hub holds

Status: fixed

**Found by** the independent test of hubs at f41f734, as a lead.

**How it showed.** A survivor with a full disk lacked a saved record, and `--force --hub` signed its frontier while
another survivor, in its reach, listed the record. `R` new hubs can then settle and prove without it.

**Cause.** The command never asked what the hub's peers hold. Status could not have told it: `behind_records` leaves
out the `b` peers that list most.

**Fix.** Status gives `ahead_records` for each peer. The command waits 5 s for each peer in reach to be seen with none,
and otherwise names those that hold more, and signs nothing.

| Option | Why not |
|---|---|
| Expect what the peers list | An inventory travels as sizes, so the hub has no root for records that it lacks |
| Settle only after hearing every survivor | One survivor that is down would stop the new epoch, which must bear `f`. Allowing for `f` gives the `R` inventories that the rule has already |

**What no fix can cover.** Nobody knows what a survivor out of reach holds. That is part of the loss that is declared,
unless its proof is given with `--seen`. Its records still spread when it returns.

**Test.** `FormerHubsTest.aForcedChangeIsNotSignedAtAHubThatLacksWhatAnotherSurvivorHolds`.

**Cost.** A liar that lists what nobody can get makes the operator use `--seen` in place of `--hub`.
