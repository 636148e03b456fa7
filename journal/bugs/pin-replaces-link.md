# `--pin` replaced a link, and left the shared file unpinned

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** Through a link, it said "Pinned", and the file behind the link still took a retired hub's
proof.

**Cause.** The new file was renamed over the path as given, with a private mode.

**Fix.** The link is resolved, and the mode is kept.

**Test.** `VerdictTest.aPinGoesThroughALinkAndKeepsTheModeButNotTheVersion`. The test fails without the
fix. The script exits with 0.

**Cost.** None.
