# `keygen` on a full disk leaves an empty key

Status: open

**Found by** the script `service/keygen-on-full-disk-spoils-folder`, on release 0.4.0.

**How it shows.** Once there is room, a second `keygen` refuses the folder and says to restore its key.

**Cause.** `NodeFolder.writeKey` writes straight to `key`, and leaves that file if the write fails.

**Test.** None in the repository.
