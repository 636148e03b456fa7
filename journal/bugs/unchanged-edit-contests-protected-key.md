# An unchanged edit contests a protected key

Status: fixed

**Found by** [an independent check](../independent-check-of-questions-and-privacy.md), with two hubs and curl.

**How it shows.** Make `road` erasable. One phone reports a road open, and later closed. It then edits the first form, and leaves it "open".
The key is now contested until someone resolves it. In a plain kind it stays closed. The closure still stands, so there is no wrong go.

**Cause.** The unit cannot read its earlier protected record, so it cannot see that the edit changes nothing, and writes the value again.

A plain kind had the same fault if the `set` had a file, or if the form made no other record.

**Fix.** The unit compares the new value with the retry digest of its earlier record. See [the design](../notes-from-the-log.md). An edit that changes nothing writes no record.

**Test.** `PhoneEditsTest.onlyAnEditThatChangesAnOlderReportContestsANewerOne`.
