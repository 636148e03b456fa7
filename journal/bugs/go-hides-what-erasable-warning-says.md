# A go hides what an erasable warning says

**Found by** the script `privacy/go-hides-what-erasable-warning-says`.

**How it showed.** Overruled, denied and merely read reports were shown as `[encrypted]`.

**Cause.** Only the reports that a requirement needed were opened.

**Fix.** The others are opened for display. They are not listed in the decision, so its bytes and its audit do not change.

**Test.** `SealedKindsTest.aGoOpensTheErasableReportsThatItListsAndEraseNamesIt`.

**Cost.** Up to three more requests for keys.
