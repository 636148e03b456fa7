# `join` on a full disk deleted the saved records that restored hubs lacked

Status: fixed

**Found by** the independent test of the fixes for full disks. It came from [letting `join` send a backlog](full-unit-cannot-join.md), and was never released.

**How it showed.** A unit kept 40 records that were saved after the last backup, and other files filled its disk. After the restore, `join` deleted four of its
five outbox files unsent, and exited with 0. A `complete` read gave 1 for 401.

**Cause.** `join` now opened the unit, and opening an outbox deleted saved records if the disk had little room, before any hub had been asked.

**Fix and test.** Those of [the same bug in `export`](unit-export-deletes-what-it-should-give-back.md).

**Cost.** With no backlog to send, `join` makes no room. It exits with 1 and asks for some.
