# Goods that were counted, and then typed into a ledger with no times, count twice

Status: a limit, with a proof

**Found by** a review of 0.4.1.

**How it shows.** 100 of water come, a count finds them, and the clerk then adds their row. The sum is 100 too high, with no doubt.

**Why no importer can tell.** Let the goods come just after the count instead, with 100 more on the shelf beforehand that nobody had entered. The count, the files, their times and so all records are the same, and now the sum is right.
Whatever doubts or refuses the first story does so to the second, which is the first delivery after any count.

**The attempt.** A new row came between the last saving and this one, so we gave it the time of the last. That puts the first story in doubt. It also put 74 of 100 clean stories of `LedgerModelTest` in doubt, against none, and only another count ends that.
Listing the row if `--hub` shows a count since the last version would refuse a ledger that only grows, once after every count.

**What to do.** Give `--time`, import before counting, or name the waybill with `count --includes`.
