# Serving phones under `sudo` locks the owner out

**Found by** the script `service/sudo-gateway-locks-owner-out`, on release 0.4.0.

**How it shows.** If root was the first to serve phones, the unit's owner can neither serve them nor make a backup.

**Cause.** `Gateway` makes `phones/` and its files without `NodeOwner`.

**Fix.** Root's command makes every file as the node's owner ([the design](../commands-under-sudo.md)).

**Test.** `launch/test/machines.test.mjs`, where the tests run as root.

**Cost.** Under `sudo`, a command first lists the node's folder.
