# A hub that once ran under `sudo` with umask 077 answers no query

Status: open

**Found by** the script `service/sudo-hub-with-strict-umask-stops-reads`, on release 0.4.0.

**How it shows.** When its owner next starts it, it cannot read its index, and does not rebuild it.

**Cause.** `RocksHome.open` gives the owner only the folder and its lock. `RocksStore.failure` takes a denied read for a passing fault.

**Test.** None in the repository.
