# A token that is added under `sudo` blocks revoking by name

**Found by** the script `service/sudo-token-blocks-revoking-by-name`, on release 0.4.0.

**How it shows.** The authority's owner can then list no cluster token, and revoke none by its name.

**Cause.** `IssuedTokens` leaves a note that only root can read, and one unreadable note fails the whole list.

**Fix.** Root's command makes every file as the node's owner ([the design](../commands-under-sudo.md)).

**Test.** `launch/test/machines.test.mjs`, where the tests run as root.

**Cost.** Under `sudo`, a command first lists the node's folder.
