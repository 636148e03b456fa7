# `submit` lets through a change that full hubs cannot hand over

Status: fixed

**Found by** the independent test of the runbooks.

**How it showed.** Two of four hubs had full disks, with `f` = 1. The change that replaced them stopped all saving and proving.

**Cause.** A hub hands over only once it has stored the change, and [the guard](hand-over-guard-counts-lost-hubs.md) counted hubs that take no writes.

**Fix.** It counts only those that do, and says to make room. The cluster goes on meanwhile.

**Test.** `FullDiskTest`, which failed without the fix. The script now exits with 0.
