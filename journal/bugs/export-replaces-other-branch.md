# `export -o` replaces a backup that has another branch of a log

Status: fixed

**Found by** the independent test of the operator's tools at f41f734, as a lead.

**How it showed.** The file had the only copy of two records of a unit. The hub had three of its clone's, and the file was replaced with exit code 0.

**Cause.** Only sizes were compared.

**Fix.** Each entry of the old file must be a prefix of a branch in the new one, by hash (`UnseenEntries`). That also ends a special case for revoked logs.

**Cost.** An export over an old one hashes the records that both have, and refuses only at its end.

**Test.** `BackupTest.aLongerBranchDoesNotReplaceTheBackupOfAnother`, which failed without the fix.
