# A second try at replacing a file skipped the folder's sync

**Found by** a review of every place that replaces a file.

**How it showed.** Only in a test. The sync after a rename failed, the next try succeeded, and a power cut then brought back the old file.

**Cause.** `PrivateJson` and `OtherCopies` leave alone a file that already says what is wanted, and took it for durable.

**Fix.** They sync the folder in that case too.

**Test.** `OtherCopiesTest`. `PrivateJson` has none, since it works only on real files.

**Cost.** A sync of an unchanged folder.
