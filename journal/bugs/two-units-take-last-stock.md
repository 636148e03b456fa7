# Two units take the last stock, and nobody is told

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** Two goes took 200 of 100, and the sum of -100 had no doubt.

**Cause.** Each unit's read was complete, and neither had the other's take. No rule can stop this without
agreement among hubs. Let each unit's go be queued while its link for writing is down. What the first unit sees
is then the same whether or not the second has decided, and the other way round. So a rule that lets one unit
alone take the last stock lets both. To stop it, a go would have to wait for a quorum of hubs that each promise
the stock to one unit only, which is a lock, and a new feature.

**Fix.** Both goes still happen. A sum that has a take and is below zero is now in doubt, as `overdrawn`, for
every reader. A delivery or a `resolve` ends that. A sum below zero with no take is left alone. Takes of 0.2
[were missed at first](old-takes-overdraw-unseen.md).

**Test.** `DoubtRulesTest.aSumThatTakesHaveOverdrawnIsInDoubtUntilItIsMadeUp`, which also runs the story by the
rules of 0.2 and shows their answer. The script `two-units-take-last-stock` now exits with 0.

**Cost.** A read of a kind adds up each of its keys that has a take. It is part of [the second rules of
doubt](../second-rules-of-doubt.md).
