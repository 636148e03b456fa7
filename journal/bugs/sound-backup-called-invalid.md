# `verify` calls a sound export invalid

Status: fixed

**Found by** the script `sound-backup-called-invalid`.

**How it showed.** `verify backup.export` said "INVALID: this is not a Muster proof file", and exited with 1. There was no way to check a backup short of ingesting it.

**Cause.** `verify` knew one kind of file, and took any other for a bad one of that kind.

**Fix.** `TransferCheck` streams an export or a change, and hashes every run to a head that the roster's key for that log signed. The checksums alone would pass a file that was rewritten.

The file's frontier is unsigned, and one made with `--since` does not say so. So a log that was left out on purpose and one that was taken out look alike. Both give exit 3, with the logs' names,
unless `--since` names the file that has the rest. Exports now give the peaks with a log's first run, if that does not start at 0. Those of earlier releases lack them, and their records are reported as not checked.

**Test.** `ExportVerificationTest`, which fails without the fix.
