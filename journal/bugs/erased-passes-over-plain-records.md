# `erased` says "Erased" while plain records remain

**Found by** a review of the manual's limits.

**How it showed.** It exited with 0 for a key with records from before its kind was protected. Nor did anything name a decision that quotes a hidden field.

**Cause.** It asked only whether hubs had wiped keys.

**Fix.** It names such keys, and exits with 3. `erase` names the protected decisions that judged them, and all sealed ones, which it cannot read.

**Test.** `EraseTest.aLookAlikeThatWasSettledIsFoundAndAPlainRecordIsNotCalledErased` and `SealedKindsTest.aGoOpensTheErasableReportsThatItListsAndEraseNamesIt`.

**Cost.** One more query for each key, and a listing of the decisions.
