# An undone double import slows reads of its kind

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** After two units imported 150,000 keys and one undid that, a ten-row read of the kind took
seconds.

**Cause.** The whole kind's doubts come with a first page. The index visits every key that ever had a doubt, and
settled keys never fill the page.

**First attempt.** The scan stopped reading records for such keys, but still visited each. Ten rows took 0.85 s and 1.10 s in two
runs on a busy machine, against 0.014 s and 0.020 s for a kind that was imported once. Three ways to pass over a whole sheet were
weighed on paper:

| Way | Why not |
|---|---|
| Move a key's mark aside at its undo, and bring it back for older frontiers | The store cannot delete, and a revocation or another branch can cancel the undo |
| Count the rows and the undos of each sheet, and skip a sheet whose counts agree | A second rule beside `DoubleCounts` that must never disagree with it, for speed alone |
| Remember which keys had no doubt at an earlier frontier | Each read would have to find the keys that have changed since |

**Fix.** All three kept the wrong question: ten rows do not need the doubts of 150,000 keys. Each page now has those of the series
between its cursor and the next, so its cost follows its own length. Pages had their own look-alikes and cut-offs already. The limit
of 100 now holds for each page, so a long answer also names more of its doubts. Ending the scan after some number of keys would have
left `more`, and so IN DOUBT, on a clean kind for good.

The script exits with 0: 0.018 s, against 0.017 s for the kind that was imported once, in one run.

**Cost.** A program that takes doubts from the first page alone misses later ones, as does `query` of 0.2 past 10,000 rows. The
changelog says so, and has readers upgraded before hubs.

**Test.** `DoubtsTest.eachPageHasTheDoubtsOnItsOwnKeys` fails without the fix. `IndexTest.thePagesOfAPrefixHaveEachOfItsDoubtsOnce`
compares the pages' doubts with the plain merge on random logs. `theDoubtsOfAPageDoNotVisitEachKeyOfAnImportThatWasUndone` has the
data and the bound of the test that was expected to fail, and asks what a page of ten rows now asks.
