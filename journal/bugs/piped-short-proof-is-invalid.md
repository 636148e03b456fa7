# A valid short proof was INVALID through a pipe

Status: fixed

Found by a review of short proofs, before their release.

**Cause.** `verify` opened the file once to see which kind it was, and so could not look into a pipe. It then read the short proof as a full one.

**Fix.** It looks at the start of the one stream that it reads.

**Test.** "proofs from real hubs" in `checker/test/agreement.test.mjs`.
