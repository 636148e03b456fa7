# `sample` called an attachment unavailable when its holders were silent

**Found by** a reading of `AttachmentSampler`.

**How it showed.** Any failed rebuild gave `unavailable` and exit 1, also one that timed out, lost a link or found the hub busy.

**Cause.** The rebuild did not say why it had failed.

**Fix.** As for records, the verdict is `at_risk` unless `R` hubs were asked and no request went unanswered.

**Test.** `SharesTest.aFileIsShownLostOnlyIfItsHoldersAnswer`.

**Cost.** A lost file is only `at_risk` while another request of that hub times out. A hub that cannot read its share counts as one that has none.
