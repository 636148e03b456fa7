# A receipt in another spelling missed its cancelled truck

Status: open for takes of 0.5.0, on protected kinds, and for receipts with only an id or with a bare number and another amount, and otherwise fixed

**Found by** a tester's script, `receipt-in-other-spelling-misses-cancelled-truck`.

**How it showed.** A depot took 100 under `TRUCK 19` and cancelled. The camp then entered 100 as `TRUCK-19`. Both sums had the goods, with no doubt. If the receipt came first, the cancellation was refused, except for `WB-1030` and `1030`.

**Cause.** A take had only the hash of its ref's fold, so it met a receipt only if the ref was spelt as its own stem. `--cancel` had a second rule, with stems and no numbers.

**Fix.** [One rule for refs](../refs-and-their-spellings.md). A take's blob has hashes of its ref's stem and number. A receipt that has the very ref of another truck is that truck's.

**What it cost.** 65 bytes a take. A named delivery with a number has one more entry in the index.

**What is left.** A take of 0.5.0 has no such blob, and a protected one hides it. A late receipt meets those only if it has the ref's fold, or if the ref is spelt as its stem. A late receipt with the ref only as its request id meets none. `--cancel` sees all of these if they come first. Nothing sees a receipt of 98 under `1020` for 100 under `WB-1020`, since that rule [doubted ordinary vouchers](bare-number-meets-unrelated-truck.md). `RefsTest` has three tests that are expected to fail. To meet ids, hubs would have to index every addition that has one a second time.

**Test.** `RefsModelTest`, which failed on its first seed, and `trucks.txt`. `LaterVersionTwinTest` and the checker's `random.test.mjs` now draw such takes.
