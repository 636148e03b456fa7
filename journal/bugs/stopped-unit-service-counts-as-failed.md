# A stopped unit's service counted as failed

Status: fixed

**Found by** the script `stopped-unit-service-counts-as-failed`.

**How it showed.** Each stop and each upgrade logged a failure.

**Cause.** Java ends with 143 after SIGTERM, which systemd does not take for success.

**Fix.** The unit file lists that code. No service has run under systemd, since the machine at hand was not booted with it. `systemd-analyze verify` objects to no line of the unit files.

**Test.** The script, which reads the unit file.
