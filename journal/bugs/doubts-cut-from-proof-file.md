# Doubts could be cut from a proof file

Status: fixed

**Found by** a tester, with the script `doubts-cut-from-proof-file`.

**How it showed.** With its second read cut off, a file showed a doubled sum as valid, with no word of doubt.

**Cause.** Only that second read told of doubts.

**Fix.** An answer of version 2 names its first key in doubt, in the signed bytes. See [the options](../query-version-2.md).

**Test.** `ProofFileDoubtsTest.aFileWhoseDoubtsAreCutOffStillSaysThatItHasSome`.

**Cost.** Every read of values looks for a doubt, also when it is not rendered or is being confirmed.
