# Deleting one line of a form contests another key

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** An edit removed R13 from a form, and R12, which had been resolved, was contested again.

**Cause.** With no new record to carry the withdrawal, a kept `set` was written again.

**Fix.** A `log` entry that states nothing carries it.

**Test.** `SubmissionsTest.anEditThatOnlyRemovesAReportTouchesNoOtherKey`.
