# An import into a sealed kind shows a hash of each name

**Found by** the script `privacy/sealed-import-shows-hash-of-each-name`.

**How it showed.** A ledger with the columns case, name and amount was imported as amounts. With no reader's key, 40 of 40 rows singled out their name among 5,000.

**Cause.** The importer hid nothing for amounts, since those are public. But it hashed the cells beside them into each row's blob, and into a sample of 16 rows. For every op, the sheet record also had three plain hashes of the whole file, which give away a short one.

**Fix.** In a protected kind every stored hash of cells passes `CheckedRows.toStore`, which keys it with the writer's key, and there is no sample. Plain hashes are still computed in memory, so that earlier imports are known.

Leaving the cells out was rejected: two days' equal rations to different people would pass for one file. Keying the whole version was rejected too: another unit's stale copy would replace a newer sheet in silence. So a version has one keyed word, and three that cover only keys, times and names.

**Test.** `ProtectedImportsTest`.

**Cost.** Units cannot compare hidden cells with each other. One protected `set` or `log` sheet that two units import with no hub is now in doubt. A stale copy from another unit is missed if it differs only in hidden values and was saved later. A successor must name a carried import by its id.
