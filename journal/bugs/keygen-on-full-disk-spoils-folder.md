# `keygen` on a full disk leaves an empty key

**Found by** the script `service/keygen-on-full-disk-spoils-folder`, on release 0.4.0.

**How it shows.** Once there is room, a second `keygen` refuses the folder and says to restore its key.

**Cause.** `NodeFolder.writeKey` writes straight to `key`, and leaves that file if the write fails.

**Fix.** The key is written as `key.draft`, and gets its name once it is synced. A folder with only a draft counts as empty, so a kill leaves nothing in the way either.

**Test.** `launch/test/machines.test.mjs`.

**Cost.** None.
