# `install` took a key that the service could not read

Status: fixed

**Found by** the script `install-takes-key-that-service-cannot-read`.

**How it showed.** A key with mode 640 for another group passed, and so did one in a folder that only root may enter, or none at all. The hub then failed at each start.

**Cause.** It guessed from the file's own mode.

**Fix.** It has the service's user try each file, with `setpriv`, before it replaces the program.

**Test.** `InstallTest.oneCommandInstallsAServiceAndASecondKeepsItsDataAndSettings`.
