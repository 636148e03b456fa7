# One unreadable sector under `api.json` keeps a hub from starting

Status: fixed

**Found by** the independent test of the operator's tools and disk faults.

**How it showed.** Every start exited with 1, and said only "Input/output error". `tokens/hub` did the same.

**Cause.** Before it replaces such a file, `PrivateJson` reads it, so as not to write to a full disk. That read could throw.

**Fix.** A file that cannot be read is replaced. This covers a unit's file of access too.

**Test.** `PrivateJsonTest`, which failed without the fix. The script now exits with 0.
