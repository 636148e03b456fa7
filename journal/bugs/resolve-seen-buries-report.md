# `resolve --seen` buries an unseen closure under a look-alike key

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The road then got a go.

**Cause.** Only the key's own candidates were checked.

**Fix.** All that would be superseded must have been seen, and the refusal names what was not.

**Test.** `OwnRecordsTest.aResolutionDoesNotBuryAnUnseenLookAlike`. It fails without the fix. The script
exits with 0.

**Cost.** None.
