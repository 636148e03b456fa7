# `join` cannot replace a rotten `roster` file

Status: fixed

**Found by** the independent test of the operator's tools, on real processes.

**How it showed.** After one flipped bit in that file, the hub exited with 2, and so did `join`. Both asked for a backup of the file.

**Cause.** `join` read the old file so as never to move a roster back, and took its damage for bad input.

**Fix.** A roster that cannot be read, or does not verify, counts as none. `join` writes the one that it was given, and keeps the data. The error names `join`.

**What is left.** The hub stays down until then, as it does with a rotten key. Its store has the roster too, but the file is what says which hub this is
on which branch, and is read before the store is opened.

**Test.** `OperatorTrustTest.joinReplacesARosterFileThatHasRotted`, which failed without the fix.
