# A killed query of an export leaves values in `TMPDIR`

**Found by** a review of the manual's limits.

**How it showed.** After SIGKILL, the index of an export of over 100,000 records stayed, with its plain values. The export itself may lie on an encrypted disk, or be destroyed later.

**Cause.** The index was deleted only at an orderly end.

**Fix.** `EncryptedHome` encrypts each value of that index under a key in memory, and no table of columns is saved beside it. Its keys must stay in order, and so stay plain.

**Test.** `EncryptedHomeTest`.

**Cost.** Eight bytes and one use of AES for each entry, and the values no longer compress.
