# An override forgot a closure that its unit had just recorded

Status: fixed

**Found by** a trial of the desk in a browser.

**How it showed.** A desk recorded a no-go for a closed road at its cut-off hub. The hub stopped, and 17 s later an override needed no tick.

**Cause.** An override heeded the hub, the mirror and the unit's reports, but not the proofs in the unit's own log.

**Fix.** [An override goes by the real merge](../all-that-an-override-has-seen.md) of those too.

**Cost.** A unit with no mirror and no hub now needs `--despite` for a road that was closed, or a stock that was short, when it last decided on it.

**Test.** `OverrideTest.aClosureThatAnEarlierNoGoShowedStopsItWithNoHub`.
