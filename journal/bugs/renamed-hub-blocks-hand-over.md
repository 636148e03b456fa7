# `submit` does not count a hub that the same file renames

Status: fixed

**Found by** an independent test of the fixes, at 1da3a062. It came with 17438d23.

**How it showed.** A file renamed one hub and replaced another. `submit` said that too few were in reach, and advised `--force`.

**Cause.** The check looked for the file's last names among those in the hub's status.

**Fix.** It takes the names from the roster that the hub holds.

**Test.** `OperatorTrustTest.aHubThatTheSameFileRenamesCountsTowardTheHandOver`, seen to fail without the fix. The script is right.
