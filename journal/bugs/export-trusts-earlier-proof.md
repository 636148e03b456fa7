# `export` and `roster update` let a proof speak for a later request

Status: fixed

**Found by** a review of [the fix](provisional-export-exits-0.md) that made them ask for a proof.

**How it showed.** The hub lost its disk between the two requests. A backup with no records, and an old roster, both came with exit code 0.

**Fix.** What comes is compared with the proved frontier: the roster by hash, and an export by its sizes and its number of branches, since one made with `--since` cannot be hashed.
A label inside the export would be exact, but needs a new format, and hubs of earlier releases would give none.

**Test.** `BackupTest.aProofDoesNotSpeakForAHubThatHasLostItsDiskSince`, which failed without the fix.
