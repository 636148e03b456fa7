# A link on a stick has `deliver` zero a file elsewhere

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** A symbolic link was named as a later part of a file in the pouch. `deliver` filled the link's target with zeros, and exited with 0. On a hub's machine that could be the hub's key.

**Cause.** A saved file's parts are all wiped by name, read or not, and `FolderDisk` follows links. Reading the code showed a second way: a pouch's folder that is a link to a node's would have had its `roster` replaced.

**Fix.** A pouch is opened with `FolderDisk.untrusted`. It refuses a folder that is a link, and takes a link or a pipe inside for absent.

**Test.** `PouchCommandsTest.aLinkOnTheStickHarmsNoFileElsewhere`.
