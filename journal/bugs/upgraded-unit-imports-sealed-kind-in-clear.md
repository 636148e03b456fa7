# An import in version 1 was sent in the clear after its kind was sealed

**Found by** a tester, with the script `upgraded-unit-imports-sealed-kind-in-clear`.

**How it showed.** A unit that had not heard of level 0.4 imported a casualty list with no link. It then heard of the seal, encrypted its other records, and sent the rows as they were.

**Cause.** Late protection and `carry` left alone every row of an import in version 1, because the merge was thought to read their values. It reads only the blobs of amounts.

**Fix.** Only amounts are left alone. Rows of `set` and `log` are encrypted like any other record.

**Test.** `launch/upgrade/level.test.mjs`, "an import in version 1 is sealed before it is sent". It also repeats, replaces and undoes the import.

**Cost.** Hubs cannot compare such a row with the same row from another unit, so its key may be in doubt. Amounts [keep hashes of some rows](late-copies-confirm-a-guess.md).
