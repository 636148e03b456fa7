# A receipt that was named by truck and line missed its cancelled truck

Status: fixed in the merge, and open in `--cancel`

**Found by** a tester's script, `receipt-named-by-truck-and-line-misses-cancel`.

**How it showed.** A camp's ledger was imported with `--name-by truck,line`, so its row was `TRUCK-7/1`. `TRUCK-7` was then cancelled, and its goods counted at both places with no doubt.

**Cause.** Only a delivery's whole name was compared with a ref.

**Fix.** From query version 4, each part of a row's name that has letters and then a number is compared too. The depot's sum is in doubt, whichever came first, so nothing can be taken from it.

**What it cost.** Such a row has one more entry in the index.

**What is left.** `--cancel` searches by whole names, so it does not refuse. The doubt follows it.

**Test.** `trucks.txt`, which both checkers play. `RefsTest.aReceiptThatIsNamedByTruckAndLineStopsACancellation` is expected to fail.
