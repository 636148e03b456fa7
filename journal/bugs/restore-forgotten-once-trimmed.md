# A unit forgets that it was restored once the hole is trimmed

Status: fixed

Found by reading the code while undo-on-forked-unit-does-nothing was fixed.

**How it showed.** In a test: after a restore and enough later records, an import went ahead without asking for `--hub`. It
could then count a correction beside the rows that it replaced, as in [correction-doubles-after-restore](correction-doubles-after-restore.md).

**Cause.** The only sign of a restore was the jump between two files of the outbox. Those go after 256 MiB, or after 2 MiB on a
disk that is nearly full.

**Fix.** See [what other copies wrote](../other-copies.md).

**Test.** `PartOfTheLogTest.aRestoreIsRememberedAfterItsHoleIsTrimmed`, seen to fail without the fix.
