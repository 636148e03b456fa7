# An unchanged edit contests a protected key

Status: open

**Found by** [an independent check](../independent-check-of-questions-and-privacy.md), with two hubs and curl.

**How it shows.** Make `road` erasable. One phone reports a road open, and later closed. It then edits the first form, and leaves it "open".
The key is now contested until someone resolves it. In a plain kind it stays closed. The closure still stands, so there is no wrong go.

**Cause.** The unit cannot read its earlier protected record, so it cannot see that the edit changes nothing, and writes the value again.

**Test.** None yet.
