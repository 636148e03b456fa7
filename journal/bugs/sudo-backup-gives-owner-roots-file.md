# Root's backup gave a unit's owner a file that only root may read

Status: fixed

**Found by** an independent test of [the fix for `sudo`](../commands-under-sudo.md).

**How it showed.** A unit's folder had a link to root's TLS key. `sudo muster backup` copied the key, and the copy belonged to the unit's owner.

**Cause.** The search for links that make a command give up root's rights looked at links to folders, and at those that lead nowhere, but not at links to files. A write through such a link had root's rights too.

**Fix.** One rule covers files and folders. To copy the link as a link would have mended only backups.

**Test.** `launch/test/machines.test.mjs`, "root's backup gives a unit's owner no file of root's".

**Cost.** With such a link, root's commands warn and have only the owner's rights. So keep a key that only root may read outside the folder, and give `--key` its real path.
A file that lies in the folder itself is taken for the owner's, since earlier releases left files of root's there.
