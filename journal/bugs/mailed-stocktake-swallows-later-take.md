# A stocktake that was older than its proof passed once it was copied

Status: fixed for a stocktake. Open for a copied ledger with no times

**Found by** a trial of deciding and importing, on real hubs.

**How it showed.** A store counted 480 and saved its workbook. A truck took 300. The office took its proof too late, and then imported a fresh copy of the workbook. The sum was 480, with 180 on the shelf.

**Cause.** The time that a workbook states was heeded only under `set`.

**Fix.** A count with no time is compared with its proof by the earlier of the file's two dates. Its own record keeps the later one, since what is dated after it is added with no doubt.

**Cost.** A program that writes workbooks, and leaves an old date in them, has its stocktakes refused. `--time` ends that. A copied CSV file states no date, and [cannot be told](older-file-passes-as-a-correction.md).

**Still open.** A ledger with no times that was saved before a count, and copied after it, is added with no doubt. Our first fix gave adds the earlier date too. A trial then showed that a template's old date put a receipt before its truck, so that a cancellation passed. That was undone. Not yet tried: to list such a file if its key has a count between the two dates.

**Test.** `WorkbooksTest.soACopyOfAStocktakeIsNoLaterThanItsProof`. `norACopyOfALedgerThanACount` is expected to fail.
