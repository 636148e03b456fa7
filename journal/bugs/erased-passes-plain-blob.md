# `erased` passed a plain amount with a blob

Status: fixed

**Found by** an independent test of the operator's tools, with a script of this name.

**How it showed.** `erased` exited with 0, and a later export had the person's blob.

**Cause.** It looked for plain values and attachments, and not for blobs. It also took a provisional hub, or a token that may not look, for "none".

**Fix.** A blob counts, as it does when a unit decides what to protect. If it cannot look, `erased` says so and exits with 3.

**Cost.** With a token that may not read the kind, `erased --key` never exits with 0.

**Test.** `EraseTest.aPlainBlobAndADecisionInAnotherSpellingAreNotPassedOver`.
