# A large import ends in a stack trace on a small machine

Status: fixed

**Found by** a review of other field tools' bugs at 0833b67e.

**How it showed.** With 1 GB of memory, `import --op set` of 5 million short rows, which the manual allowed, died of `OutOfMemoryError`.

**Cause.** Each `set` row was kept on the heap to be sorted, and several checks kept 8 to 32 bytes more for each row.

**Fix.** [Rows are sorted on disk](../sheets.md#memory-and-time), and each check is a pass over them. The separate limit for `set` is gone.

**Test.** `ImportTest.aLongFileNeedsLittleMemory`, and the script of this name.
