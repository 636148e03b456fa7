# An override read at a destroyed hub failed every audit

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** An override rested on a cut-off hub that was then destroyed with an unsaved record. Every
full audit was `INVALID` after that.

**Cause.** `Audit` demanded the records of every enclosed proof, and blamed the audited hub for any that it
lacked.

**Fix.** The hub is held only to the file's own frontier. A decision that needs more, or another branch, is
marked as not recomputed, and `verify` says `COULD NOT CHECK` and exits with 3. A hub cannot dodge on an
unforked log, since the decision's entry is compared with the stream of the file's own. On a forked or revoked
log it can refuse a shorter entry, and then gets 3, never 0.

**Test.** `AuditTest.anEnclosedFileWithARecordThatWasLostIsPassedOverAndTheOthersAreNot`. The test fails
without the fix. The script exits with 0.

**Cost.** An enclosed entry that is longer than the file's own is streamed by itself.
