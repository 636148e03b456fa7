# A take raises no doubt beside a cancelled one of another spelling

Status: fixed

**Found by** the fixing of [takes across releases](small-ref-takes-twice-across-releases.md), which brought back this fault of 0.4.0.

**How it shows.** One unit takes for `TRUCK-17` and cancels. Another, which has not heard of that, takes for `Truck-17`. That take is subtracted with no doubt.
Below level 0.4, two spellings raise no doubt even with no cancellation.

**Cause.** Spellings are paired by the takes' names. The rule on cancelled takes compares only request ids, and records of version 1 have no names.

**Fix.** In version 2 of the queries, that rule compares the folds of request ids and names.

**Tests.** `RefsTest.aTakeIsInDoubtBesideACancelledOneOfAnotherSpelling`, and a transcript in `names.txt`.

**Below level 0.4** a take has only a hash of its ref as it was typed, so no rule can pair two spellings. That level served hubs of 0.3, which can no longer link. So nothing is taken there any more:
`decide --take` says to turn on the level. `RefsTest.belowLevel04WhereNoSpellingsCouldBePairedNothingIsTaken` shows it. Takes that are already stored from that level stay unpaired.
