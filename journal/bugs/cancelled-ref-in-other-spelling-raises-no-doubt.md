# A take raises no doubt beside a cancelled one of another spelling

Status: open

**Found by** the fixing of [takes across releases](small-ref-takes-twice-across-releases.md), which brought back this fault of 0.4.0.

**How it shows.** One unit takes for `TRUCK-17` and cancels. Another, which has not heard of that, takes for `Truck-17`. That take is subtracted with no doubt.
Below level 0.4, two spellings raise no doubt even with no cancellation.

**Cause.** Spellings are paired by the takes' names. The rule on cancelled takes compares only request ids, and records of version 1 have no names.

**Design, not tried.** That rule should compare the folds of names too, in the merge, the index and the JavaScript checker.

**Test.** `RefsTest.aTakeIsInDoubtBesideACancelledOneOfAnotherSpelling`, which is expected to fail.
