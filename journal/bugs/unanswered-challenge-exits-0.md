# An unanswered challenge exited with 0

Status: fixed

Found by the independent test of readers at f41f734, as a lead.

**How it showed.** `verify --audit` gave 0 at a hub that could not show that it was current, and `verify.mjs
--challenge` gave 0 for a historical file that ignores the challenge.

**Cause.** Only the file's label set the exit code.

**Fix.** Both say `COULD NOT CHECK`, and exit with 3.

**Test.** `VerdictTest.anAuditOfAHubThatIsCutOffCouldNotCheckThatItIsCurrent`, and the agreement test's proofs
from real hubs. Neither was run without the fix.

**Cost.** A script that audits a cut-off hub now sees 3.
