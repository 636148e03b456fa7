# A file that is taken back and mended adds a counted row again

**Found by** a tester's script, `undo-then-mended-file-adds-counted-row`.

**How it showed.** A delivery of 100 was imported under the wrong key. A count of the right key found it. The clerk ran `--undo`, mended the key and imported the file again. The sum was 200, in no doubt.

**Cause.** A file with no sheet name was compared only with imports that still stood. The mended one began a new sheet, so every row took the new saving's time and looked later than the count.

**Fix.** If it has the path or a sampled row of an unnamed import that was taken back, each row that could be one of that import's takes its time. A count since is then in doubt, unless a waybill shows that it took the row in.
The first fix made the file that import's next version, which [swallowed a new delivery](undone-import-swallows-later-delivery.md).
A refusal that offers `--replaces` was the other choice. It would have refused the plainest way to correct a file, even with no count in between.

**Left.** A file with another path and no row in common is still new. Other cases were [found later](second-undo-hides-counted-row.md).

**Test.** `UnnamedImportsTest.aFileThatIsTakenBackAndMendedKeepsTheTimesOfItsRows`.

**Cost.** New deliveries that reuse the path of an undone file can put a key that was counted meanwhile in doubt. `--separate` avoids that.

## Since 0.5

The path no longer matters. The rows of any undone import are [absent rows](../accepting-changes.md#absent-rows), and a new row is like one if it has its amount, its name or its other cells.
