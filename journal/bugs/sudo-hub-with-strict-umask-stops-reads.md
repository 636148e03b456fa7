# A hub that once ran under `sudo` with umask 077 answers no query

**Found by** the script `service/sudo-hub-with-strict-umask-stops-reads`, on release 0.4.0.

**How it shows.** When its owner next starts it, it cannot read its index, and does not rebuild it.

**Cause.** `RocksHome.open` gives the owner only the folder and its lock. `RocksStore.failure` takes a denied read for a passing fault.

**Fix.** Root's command makes every file as the node's owner ([the design](../commands-under-sudo.md)). An index that root left unreadable under 0.4.0 is built again.

**Test.** `launch/test/machines.test.mjs`, where the tests run as root.

**Cost.** Under `sudo`, a command first lists the node's folder.
