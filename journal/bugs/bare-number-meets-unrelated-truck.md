# A store's voucher was taken for a truck with its number

Status: fixed

**Found by** a tester's script, `bare-number-meets-unrelated-truck`.

**How it showed.** `TRUCK-101` took 100, and a store's voucher `101` issued 3. The sum was in doubt. So was a sum of rice whose `TRUCK-102` was cancelled, once voucher `102` brought 7 bars of soap to another camp.

**Cause.** The new [rule for refs](../refs-and-their-spellings.md) held that a number of three digits tells a load by itself. But every book of vouchers runs through the same numbers, and a receipt is sought on every key of a kind.

**Fix.** That exception is gone. A bare number meets a ref with letters only if their amounts agree.

**What it cost.** A short delivery that is entered under the bare number alone [meets no truck](receipt-in-other-spelling-misses-cancelled-truck.md), as in 0.5.0.

**Test.** `RefsTest.aStoresOwnVouchersMeetNoTruckByTheirNumbersAlone`.
