# A column that rots on the disk gives a wrong count

Status: fixed

**Found by** a review of [the columns](../question-speed.md) before their release.

**How it shows.** A page of a column is written out, changes on the disk and is read back. The hub then signs a wrong count, or leaves out a row.

**Cause.** The columns were mapped files with no checksums, unlike the store and the index.

**Fix.** Each 32 KiB chunk has the sum of its words in the heap, which a write can update where a CRC would have to be computed again. A question checks each chunk when it first reads it. On a mismatch the table is dropped, and the index answers.
A sum misses words that swap places within a chunk.

**Test.** `KindTablesTest.aRottenColumnCostsOnlyTime`.
