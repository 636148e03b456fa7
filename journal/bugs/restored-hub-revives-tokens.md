# Restoring a hub's whole folder revives some tokens

Status: open

**Found by** the fixing of [a wider case](restored-hub-takes-revoked-token.md).

**How it shows.** A `hub` token that was replaced after the backup works again. So does a cluster token that was revoked only at that hub.

**Cause.** Only the hub's folder knew of either change.

**Test.** None in the repository.
