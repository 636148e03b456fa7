# A resolution raises a doubt of its own

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** `resolve` exited with 0 and left a `hidden_report`, at a unit that had once reported the key
with a fast clock.

**Cause.** The early report agreed with the unit's last one, so it was no doubt and was not superseded. It
differed from the resolution.

**Fix.** Records before a settled one on their branch are no longer looked at.

**Test.** `DoubtRulesTest.aResolutionHidesNoReportOfItsOwnUnit`, which also runs the story by the rules of 0.2
and shows their answer. The script `resolve-raises-new-doubt` now exits with 0.

**Cost.** It is part of [the second rules of doubt](../second-rules-of-doubt.md).
