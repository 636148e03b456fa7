# A hub under a folder with an emoji saves, but answers no query

**Found by** the script `rare-character-in-folder-stops-queries`.

**Cause.** RocksDB's native code reads a path as modified UTF-8, which spells a character beyond U+FFFF in six bytes. No Java string gives it the four that the file system has.

**Fix.** The hub refuses to start, and names the cause. A link from the temporary folder would have worked, until something cleaned that folder under a running hub.

**Test.** `machines.test.mjs`.
