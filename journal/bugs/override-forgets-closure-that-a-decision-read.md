# An override forgot a closure that an earlier decision had read

Status: fixed

**Found by** [a trial of overrides](../trial-of-overrides-and-cancellations.md), with the script `override-forgets-closure-that-a-decision-read`.

**How it showed.** A decision stored a closure and a stock of 10 under `--read`, and was a no-go for `R2`. With no hub, overrides then passed that closure, `r2`, and a take of 500.

**Cause.** `KeptOnKeys` kept a decision only for the keys that it judged, as they were spelled.

**Fix.** It keeps the last decision that read the key or another spelling of it too. Those are [glimpses](mirror-of-other-keys-stops-override.md). A `--read` has no doubts, so it never outdates another sighting.

**Cost.** Up to one more stored proof is checked for each spelling and way of reading.

**Test.** `OverrideTest.soDoesWhatADecisionOnlyReadOrSpelledOtherwise` and `aLaterReadHasNoDoubtsAndSoEndsNone`.
