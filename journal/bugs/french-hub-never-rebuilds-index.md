# In a French locale, a hub does not rebuild its index

**Found by** the script `service/french-hub-never-rebuilds-index`, on release 0.4.0.

**How it shows.** Once a file of the index is lost, every query gets 503.

**Cause.** `RocksStore.isLost` matches an English error message, which the C library translates.

**Fix.** `RocksStore` takes the file's name from the message, and asks the file system whether it is there.

**Test.** `aLostFileIsCorruptionInAnyLanguage`.

**Cost.** None.
