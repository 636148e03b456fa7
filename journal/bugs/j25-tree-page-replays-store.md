# One bad page of `tree` replays the whole store

Status: fixed

**Found by** the store's own design notes.

**How it showed.** A replay took 319 s at 280 million records, and whoever needed the page waited. If any batch's table
before it was unreadable too, the hub stopped and came back lost.

**Cause.** Only the batches' tables could give a page back, and only a replay from the start numbers it.

**Fix.** A new derived file, `parity`, has the XOR of each 32 pages, taken eight apart, since a bad sector spoils up to five
neighbours. Upkeep adds to it once a checkpoint covers those pages, for old stores too. Mending a page reads 32 blocks.

| Option | Why not |
|---|---|
| Read only the batches between the page's neighbours | A quiet log's 32 records may lie all over the store. Upper pages hold page numbers, which no table has, and the scrubber does not know whose page it has found |
| A second copy of `tree` | 41 more bytes a record, against 1.3 |

**Two traps.** A CRC is linear, so the XOR of 31 valid pages has a valid checksum for the place of the 32nd. The page's own
checksum therefore cannot vouch for a recovery, and parity has one of its own. And a tree that is built again after a compaction has the
same hashes with other addresses, which a reader's check of the root would not notice. So parity is deleted with the checkpoint.

**What is left.** A replay remains for two bad pages in one group, and for the newest pages: those since the last checkpoint, and up to
255 before it. Readers mostly find those in memory.

**Test.** `PageParityTest`.

**Cost.** 3% more than `tree` on disk.
