# One stale subtotal makes `--totals skip` count all subtotals, if those that add up have one row each

Status: fixed

Kind: wrong, minor. Found by an independent test of sums, at 5864025a. 0.2 did the same; d0013a91 does not cover it.

**Promise.** importing.md: "Where the amounts do not settle which rows are totals, the file is refused". The journal admits only the case where none adds up.

**How it shows.** `North,rice,10 / North,Total,10 / South,rice,5 / South,oil,6 / South,Total,12`, key `site`, `--totals skip`: exit 0, no note, sums 20 and 23.
Dry runs at 0931364d also counted, with exit 0: three levels of totals over groups of one row (60 for 15), `All,Total rice` and `All,Total oil` at the
foot (44 for 22), and `All,Total` as the first row of a short sheet (72 for 36).

**Cause.** `Totals.verdict`: the misfit spoils `coverAllRows`, and `looksLikeTotal` needs several rows, so `areTotals` is false and the refusal in `doubtOfSuspects` is never reached.

**Control.** South's total is 11: both are left out.

**Fix.** `--totals skip` says that the file has totals. If it would leave out no row, and some row says "total", the file is refused. That covers all four
layouts, and the file in which no subtotal adds up. We did not teach `Totals` more layouts, since each earlier rule of that kind misread a sheet of `total` damage.

**Wrong guess.** That rule alone refused the real sample from India under `skip`, where `total` is a qualifier of most figures. So the word is taken for a
category if every row has it, or if two rows in a run have it above the foot and the second is lower, which no higher total is.
With that, 425 dry runs of sample files, as people and spreadsheets save them, give what they gave before.

**Cost.** Any other sheet with `total` damage and no totals is refused under `skip`. It is taken with no option as before, or with `--totals keep`.

**What is left.** [The same files with no option](stale-subtotals-count-with-no-option.md).

**Test.** Five rows of `CheckedRowsTest.anUnclearFileIsRefused`.
