# Reading its own folder costs an app the unit's lock

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** `muster append` opened the outbox beside the app, which then wrote over its record.

**Cause.** A POSIX record lock goes when its process closes any handle on the file.

**Fix.** On Linux the lock belongs to the open file description (`HandleLock`). That kind and the old one keep
each other out, so older releases are excluded too. Other systems keep the JDK's lock, and the manual says what
that means.

**Test.** `WriteCommandsTest.aProgramThatReadsItsOwnFolderKeepsTheLock`. It fails without the fix. The
script exits with 0.

**Cost.** An embedding program on Linux gets a warning from the JDK unless it runs with
`--enable-native-access`.
