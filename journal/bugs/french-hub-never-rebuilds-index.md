# In a French locale, a hub does not rebuild its index

Status: open

**Found by** the script `service/french-hub-never-rebuilds-index`, on release 0.4.0.

**How it shows.** Once a file of the index is lost, every query gets 503.

**Cause.** `RocksStore.isLost` matches an English error message, which the C library translates.

**Test.** None in the repository.
