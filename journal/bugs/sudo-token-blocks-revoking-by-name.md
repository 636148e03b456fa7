# A token that is added under `sudo` blocks revoking by name

Status: open

**Found by** the script `service/sudo-token-blocks-revoking-by-name`, on release 0.4.0.

**How it shows.** The authority's owner can then list no cluster token, and revoke none by its name.

**Cause.** `IssuedTokens` leaves a note that only root can read, and one unreadable note fails the whole list.

**Test.** None in the repository.
