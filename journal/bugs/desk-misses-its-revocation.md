# The desk went on saying that a revoked unit's override would be sent

**What happened.** A unit that was revoked while it was away recorded an override. When it heard of the revocation, the page kept its OVERRIDE, and the words that the record is sent on by itself.

**Found by** reading which routes a revoked unit refuses.

**Cause.** `/v1/decided` was refused at a revoked unit, like the routes that write, so the page never got the record's state.

**Fix.** It answers there too, with a 403 and the decision. The page then says DO NOT SEND.

**Test.** `desk.test.mjs`, "an override at a unit that was revoked while it was away".
