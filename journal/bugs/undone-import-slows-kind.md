# An undone double import slows reads of its kind

Status: open

**Found by** the independent test of readers at f41f734.

**How it showed.** After two units imported 150,000 keys and one undid that, a ten-row read of the kind took
seconds.

**Cause.** The whole kind's doubts come with a first page. The index visits every key that ever had a doubt, and
settled keys never fill the page.

**State.** It no longer reads records for such keys, only its own notes, but it still visits each. Ten rows took
0.85 s and 1.10 s in two runs on a busy machine, against 0.014 s and 0.020 s for a kind that was imported once.
A note cannot simply be dropped at the undo, since reads at older frontiers need it. Keys that have a take, a
correction or an undo of 0.1 are now visited too.

The scan would have to pass over a whole sheet at once. Three ways were weighed on paper, and none was built:

| Way | Why not |
|---|---|
| Move a key's mark aside at its undo, and bring it back for older frontiers | The store cannot delete, and a revocation or another branch can cancel the undo |
| Count the rows and the undos of each sheet, and skip a sheet whose counts agree | A second rule beside `DoubleCounts` that must never disagree with it, for speed alone |
| Remember which keys had no doubt at an earlier frontier | Each read would have to find the keys that have changed since |

**Test.** `IndexTest.theDoubtsOfAKindDoNotVisitEachKeyOfAnImportThatWasUndone`, expected to fail: 2,000 keys take
9,075 moves of a cursor. The script exits with 1.

**Cost.** The answers are right. A read by key or by a narrow prefix visits only its own keys.
