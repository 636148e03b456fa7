# One command under sudo stops a unit

Status: fixed

**Found by** the script of this name.

**How it showed.** After `sudo muster status UNITDIR` on a new unit, its owner could write nothing, and was told to make room on the disk.

**Cause.** Folders and files belonged to whoever made them. Only `token add` handed its file over.

**Fix.** `NodeOwner` gives all that root makes below a `key` file to that file's owner: the outbox, locks, `api.json`, and a hub's store, columns, log and
index folder. It does so only in a folder that the owner already has, so a planted link wins nothing. A denied write now says so. Changing the process's
user was not chosen, since root may name input and output files that the owner cannot use.

RocksDB makes its own files. Those that root leaves are readable under the usual umask, and only `LOCK` is written again, so that one is handed over.

**Test.** `NodeFolderAccessTest`, when it runs as root.
