# `init` and `roster create` refused to run again after a full disk

**Found by** a test of the fix for [keygen](keygen-on-full-disk-spoils-folder.md). Release 0.4.0 has it too.

**Cause.** They left their half-made folder, and then took it for one in use.

**Fix.** `ClusterFolder.fill` empties a folder that it found empty and could not fill. After a kill, the operator must still delete it, since nothing shows that its keys were never used.

**Test.** `launch/test/machines.test.mjs`.

**Cost.** None.
