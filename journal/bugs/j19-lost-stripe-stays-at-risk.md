# A lost stripe stays `at_risk` while a hub is silent

Status: not a bug

**Found by** the notes on [the sampling rule](../sampling-rule.md).

A hub that has not answered may hold the stripe, or the one column that is missing, and so may any that is down. The asker sees the same in
both cases, so `unavailable` would be wrong in one of them. It was, twice, before the rule was tightened. `at_risk` claims no more than is known.

`SamplingTest.oneSilentHubMayHaveTheColumnThatIsMissing` shows a stripe that a looser rule would wrongly call lost.
