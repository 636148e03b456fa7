# A replacement made by 0.1 doubles unseen

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** A sheet that one unit had imported with 0.1 as a correction, and another imported after the
upgrade, counted twice with no doubt.

**Cause.** 0.1 hashed the replaced id into all of the name, so the content cannot be read from it.

**Fix.** A unit's last import before an undo of 0.1 pairs with another unit's import of the same amount to that
key.

**Test.** `DoubtRulesTest.aReplacementOfTheFirstReleaseIsKnownByItsAmount`, which also runs the story by the
rules of 0.2 and shows their answer. The script `old-corrected-import-doubles-unseen` exited with 0 then, and has since [been retired](../accepting-changes.md#the-earlier-scripts).

**Cost.** Two real deliveries of one amount can raise this doubt once. A key that only the corrected sheet has
carries no undo, and is not found. It is part of [the second rules of doubt](../second-rules-of-doubt.md).
