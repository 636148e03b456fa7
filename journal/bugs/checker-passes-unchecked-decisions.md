# The JavaScript checker exits with 0 on decisions that it has not checked

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** On a mirror's proof of the kind `decision`, `muster verify` exited with 3 and the other checker with 0.

**Cause.** It judges decisions only in full proofs, and did not say so of a short one.

**Fix.** It says `COULD NOT CHECK`, and exits with 3.

**Test.** `agreement.test.mjs`.
