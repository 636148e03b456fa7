# `resolve` left a pending add on a key with a `set` number

**Found by** a tester's script, `resolve-leaves-pending-add-on-set-key`.

**How it showed.** `resolve` exited with 0, and the key was still a no-go that asked for it.

**Cause.** It chose between a `set` and a count by the counted records alone. So `two_ops` stayed among the [pending ones](../pending-records.md).

**Fix.** A pending sum also makes it write a count, which supersedes the `set` number.

**Test.** `PendingRecordsModelTest.alsoOneWhoseAmountWasSet`, which failed at its second seed.

**Cost.** The key is a sum from then on, as it would be had the add counted.
