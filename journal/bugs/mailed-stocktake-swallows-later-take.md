# A stocktake that was older than its proof passed once it was copied

Status: fixed

**Found by** a trial of deciding and importing, on real hubs.

**How it showed.** A store counted 480 and saved its workbook. A truck took 300. The office took its proof too late, and then imported a fresh copy of the workbook. The sum was 480, with 180 on the shelf.

**Cause.** The time that a workbook states was heeded only under `set`. The reason given was that an amount which is dated too early would pass for one that a count has seen. That was wrong: a count goes by what it covers, and an earlier add that it lacks is added with a doubt.

**Fix.** Under every op, a row with no time is as old as the earlier of the file's two dates. So a copied ledger is no longer taken for later than a count, either. A count's own record keeps the later date, since what is dated after it is added with no doubt.

**Cost.** A program that writes workbooks, and leaves an old date in them, has its new rows doubted after a count and its stocktakes refused. `--time` ends both. A copied CSV file states no date, and [cannot be told](older-file-passes-as-a-correction.md).

**Test.** `WorkbooksTest.soACopyOfAStocktakeIsNoLaterThanItsProof` and `norACopyOfALedgerThanACount`.
