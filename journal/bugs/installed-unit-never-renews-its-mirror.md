# An installed unit never renewed its mirror

Status: fixed

**Found by** the script `installed-unit-never-renews-its-mirror`.

**How it showed.** `sudo muster mirror` took a token's file that only root could read, and exited with 0. Every renewal by the service failed.

**Cause.** The command read the file with root's rights, and kept only its path.

**Fix.** At an installed unit it has the service's user try the file, as `install` does, and refuses with the way out. Copying the token into the unit's folder was the other way, but a new token in the old file would then go unseen.

**Test.** `InstallTest.oneCommandInstallsAServiceAndASecondKeepsItsDataAndSettings`.
