# A full audit passes an answer that it did not check

Status: fixed

**Found by** the script of this name.

**How it showed.** `verify --audit HUB --full --since OLD` exited with 0 and had not recomputed the answer.

**Cause.** An answer rests on all records, so the audit dropped it whenever it skipped one.

**Fix.** Records are skipped only if there is no answer to recompute. The reverse fault went too: a hub that was down, or
behind another hub's file, gave the exit code of an invalid proof. See [the audit's memory](../audit-memory.md).

**Test.** `AuditTest.anAuditSinceAFrontierStillRecomputesTheAnswer`, and two cases of `VerdictTest`.
