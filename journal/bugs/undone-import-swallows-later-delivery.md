# An undone import swallowed a later delivery

**Found by** a tester's script, `undone-import-swallows-later-delivery`. No release has it.

**How it showed.** Monday's file was counted and then undone. Thursday's had one equal row, and its 100 of water never counted.

**Cause.** The [fix for a mended file](undo-then-mended-file-adds-counted-row.md) guessed from one row that Thursday's file was Monday's next version. The row took the old one's name, so the count took it in.

**Fix.** Such a row takes the old time but not the name, which gives a doubt whichever guess is true.

**Test.** `UnnamedImportsTest.aLaterFileWithALikeRowIsNotSwallowedByACountOfOneThatWasTakenBack`.

**Cost.** With no waybills, the unchanged rows of a file that was undone and mended put their counted keys in doubt too. `--replaces` avoids that.
