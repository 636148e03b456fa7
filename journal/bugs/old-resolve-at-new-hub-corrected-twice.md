# A sum that 0.2 resolves during an upgrade is corrected a second time, with no doubt

Status: fixed

**Found by** an independent test of clients, at bb20bcd4.

**How it showed.** The hubs and one unit were upgraded. That unit imported 50 for 500, a desk that still had 0.2 resolved the sum to 600, and the sheet was
then replaced. The sum was 1,050, and a take of 1,000 was a go.

**Cause.** [An earlier fix](old-resolve-corrected-twice.md) took any import with a sample to be later than any correction of 0.2. But the `resolve` of 0.2 works at an upgraded hub.

**Fix.** Such an import is later only if it follows the correction in its log, or is one more copy of the sheet that the correction settled. Refusing the old `resolve`
at the hub would need a change of the API, since it asks what any reader may.

**Cost.** A right sum that 0.2 resolved is in doubt once, when another unit first undoes or replaces a later import. One `resolve` ends that for good.

**Test.** `DoubtRulesTest.aCorrectionOfTheReleaseBeforeIsInDoubtOnceRowsThatItMayHaveSeenAreUndoneOrExcluded`. It demanded no doubt on the very logs of this bug.
It now demands the doubt, and was seen to fail without the fix.
