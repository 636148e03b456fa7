# Three ways for an undone and mended row to count twice

Status: fixed

**Found by** a tester's scripts, `second-undo-hides-counted-row`, `protected-mended-copy-adds-counted-row` and `twice-mended-row-after-undo-counts-twice`.

**How it showed.** A mistyped delivery was imported, its goods were counted, and the import was undone and mended. The row was added on top of the count, with no doubt.

**Cause.** [The first fix](undo-then-mended-file-adds-counted-row.md) covered only its script, and had no random test.

- It looked at the newest undone import alone, and at none with a sheet name.
- It matched files by a sample of rows, which a protected kind does not have.
- It assumed that a mended row keeps its key or its amount.

**Fix.** `UndoneRows` takes every undone import that has the file's path or one of its rows. With no sample, it compares keys and amounts. A row whose key or name the file has lost may have become any, as between two versions of a sheet.

**Test.** `UnnamedImportsTest.aMendedRowIsInDoubtWhateverElseWasTakenBack` mixes all of these at random.

**Cost.** A first version of a protected kind reads the outbox once for each undone import of that kind. After a wrong list is undone, the right one from the same path puts any key in doubt that was counted between the two.
