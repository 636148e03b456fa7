# A hub's service did not wait for its disk

Status: fixed

**Found by** the script `hub-starts-before-its-disk-is-mounted`.

**How it showed.** With a late disk, the hub started on the bare mount point, became lost, and stored records under the place where its disk then appeared.

**Cause.** The unit file did not name that mount.

**Fix.** Both services have `RequiresMountsFor` on their `data`. No service has run under systemd, since the machine at hand was not booted with it. `systemd-analyze verify` objects to no line of the unit files.

**Test.** `InstallTest.anInstallDeletesNothingOfTheOperatorsAndTakesADiskOnData` reads the installed file.
