# A first take under `sudo` stops all later ones

**Found by** the script `service/sudo-decide-stops-every-take`, on release 0.4.0.

**How it shows.** The unit's owner gets the exit code of a no-go for every take.

**Cause.** `Dispatcher` makes the lock file `taking` without `NodeOwner`, so it stays root's.

**Fix.** Root's command makes every file as the node's owner ([the design](../commands-under-sudo.md)).

**Test.** `launch/test/machines.test.mjs`, where the tests run as root.

**Cost.** Under `sudo`, a command first lists the node's folder.
