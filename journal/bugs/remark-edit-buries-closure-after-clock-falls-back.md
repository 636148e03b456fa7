# An edit of a remark buries a closure after a clock falls back

Status: fixed

**Found by** the script `phones/remark-edit-buries-closure-after-clock-falls-back`, on release 0.4.0.

**How it showed.** A phone said "open", its clock fell back, and it said "closed". An edit of the first form's remark left only "open".

**Cause.** The comparison used a time that was worked out from the edit's clock, so the report seemed changed.

**Fix.** A fact has only the time that a question gives it. All else comes from the original.

**Test.** `PhoneReportsModelTest`, with its phone whose clock jumps.
