# `install` accepted a file that its service could not read

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** A desk was installed with `-- --hub FILE`, where root had made that token. `install` succeeded. The service exited with 2, which is never restarted, and its whole message was the file's path. A mirror's renewal logged the same.

**Fix.** `install` refuses any file among the options, such as a certificate's key, that is private to another user, and gives the `chown`. It judges only by the mode, so a group or an ACL is never refused wrongly. A token's file that cannot be read now says so.

**Test.** `InstallTest.oneCommandInstallsAServiceAndASecondKeepsItsDataAndSettings`.
