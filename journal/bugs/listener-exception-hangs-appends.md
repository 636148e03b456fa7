# One exception from an app's progress listener makes later appends hang for good

Status: fixed

Kind: stop. **Found by** an independent test of clients at f6152732.

**How it showed.** An embedded unit's listener threw once. The next `append` neither returned nor threw in 60 s.

**Cause.** The listener ran unguarded on the thread that syncs the outbox. That thread died, and appends wait for it with no limit.

**Fix.** What a listener throws goes to the thread's handler for uncaught exceptions, and the unit goes on. If anything else ends the
thread that syncs or the one that keeps the time, the unit stops sending and wakes its waiters. An append then syncs for itself, and a
wait for receipts throws.

**Test.** Both tests of `EmbeddedFaultsTest`, seen to fail without the fix. The script exits with 0.
