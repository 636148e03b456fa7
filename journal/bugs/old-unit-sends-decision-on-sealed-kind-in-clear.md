# Hubs took a plain decision of 0.4.0 that quoted a sealed kind

**Found by** a tester, with the script `old-unit-sends-decision-on-sealed-kind-in-clear`.

**How it showed.** A dispatcher of 0.4.0 queued an override that required a name. The kind was then sealed, and upgraded hubs stored the decision as it was.

**Cause.** Hubs judged an old unit's record by its own kind alone.

**Fix.** They also ask `DecisionProtection`, which is the rule that the unit applies once it is upgraded. The hub module cannot read a decision's proof, so `muster hub` passes the check in.
A check of the requirements' text alone was not built. It would also refuse decisions on amounts, which are rightly plain.

**Test.** `launch/upgrade/protected.test.mjs`, with real units of 0.4.0. Decisions on a clear field or an amount still pass.

**Cost.** That unit's later records wait for its upgrade. Hubs check the proof of each such decision on a protected kind. They [cannot judge a sealed one](dropped-reader-opens-queued-decision.md).
