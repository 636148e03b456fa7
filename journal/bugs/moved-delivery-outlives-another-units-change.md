# A delivery that is moved to another key outlives another unit's change

Status: fixed

**Found by** the design of the rule on [deliveries](../deliveries.md), and a tester's matrix of 156 pairs of changes.

**How it shows.** The office withdraws a delivery, or moves it to a second depot. A phone, which has not seen that, moves it to a third. The third depot counts it with no doubt.
The first depot is right, or in doubt.

**Cause.** A delivery is traced within one sum. At the first depot both writers say 0, and the third has only the phone's add.

**Fix.** The gateway already has a moved amount list its earlier version. [Version 3](../third-query-version.md) follows those ids out of the sum, and raises `disputed_move` if another writer has listed one too,
unless that writer has the same load here. The manual now has an office list the old record when it moves an amount, so its moves are followed as well.

**Tests.** `TwoEditorsModelTest.theDoubtFollowsADeliveryToAnotherKey`, which was expected to fail, and five cases in `waybills.txt`.

**What cannot be known.** An amount that is written under another key with no `supersedes` is the same as a second item of the waybill. A follower of the new key's changes is not woken by the record on the old key, and sees the doubt at its next read.
