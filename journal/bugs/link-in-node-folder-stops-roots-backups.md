# A link in a node's folder stopped root's backups, with no cause given

**Found by** a test of [the fix for `sudo`](../commands-under-sudo.md). It was in no release.

**How it showed.** A unit had a link `forms` to a folder of root's. `sudo muster backup` to another folder of root's failed with "permission denied".

**Cause.** With such a link, a command gives up root's rights, and it did not say so.

**Fix.** It names the link. Keeping root's rights would let the node's owner gain a file wherever the link leads. Staying root would bring back the files that the owner cannot use. A list of the names that are never written through
would go out of date in silence. So the command still fails until the link is removed, or the output is put where the owner may write.

**Test.** `launch/test/machines.test.mjs`.

**Cost.** None.
