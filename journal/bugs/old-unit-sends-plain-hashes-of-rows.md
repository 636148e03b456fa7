# Hubs took plain hashes of a sealed kind's rows from a unit of 0.4.0

**Found by** the fixing of [that unit's unsealed records](old-unit-sends-sealed-kind-unsealed.md).

**How it showed.** A unit of 0.4.0 imported amounts into a sealed kind. Upgraded hubs stored the hashes of each row's other cells, which [single out names](sealed-import-shows-hash-of-each-name.md).

**Cause.** They were let through on purpose, since 0.4.0 writes them in every such import. But nothing can erase them, and a refusal only delays.

**Fix.** Hubs refuse such a row, and such a sheet record, from a unit of an old release. Once it is upgraded, it keys or drops the hashes.

**Test.** `launch/upgrade/protected.test.mjs`, with real units of 0.4.0.

**Cost.** That unit's later records wait for its upgrade too, even if its file had no other cells. A hub cannot tell that from the sheet record.
Hashes that hubs already have stay, and so do those of the whole file.
