# `install` kept options that a service cannot use

Status: fixed

**Found by** a trial of the guide, on real processes.

**How it showed.** It took `-- --hub depot-3.json`, which a service would look for in `/`. It also took `-- --restored`, with which each restart would make the hub lost and revoke its tokens.

**Cause.** It checked only that the options parsed.

**Fix.** It refuses any path that is not whole, and `--restored`.

**Test.** `InstallTest.oneCommandInstallsAServiceAndASecondKeepsItsDataAndSettings`.
