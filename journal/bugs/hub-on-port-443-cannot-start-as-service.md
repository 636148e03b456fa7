# A hub on port 443 could not start as a service

Status: fixed

**Found by** the script `hub-on-port-443-cannot-start-as-service`.

**How it showed.** It was installed without a word, and then failed every two seconds, blaming another program.

**Cause.** The service's user had no right to ports below 1024.

**Fix.** Both services get `CAP_NET_BIND_SERVICE`, and a hub that lacks it says so. No service has run under systemd, since the machine at hand was not booted with it. `systemd-analyze verify` objects to no line of the unit files.

**Test.** `InstallTest.anInstallDeletesNothingOfTheOperatorsAndTakesADiskOnData` reads the installed file.
