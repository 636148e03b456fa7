# A restored gateway that has reached no hub admits a revoked phone

Status: open

**Found by** the fixing of [the case with a hub](restore-lets-revoked-phone-in.md).

**How it shows.** A phone that was revoked after the backup is let in until the unit reaches a hub.

**Cause.** The revocation is in the part of the log that only hubs have.

**Test.** None in the repository.
