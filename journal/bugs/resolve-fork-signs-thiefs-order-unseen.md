# `resolve-fork` signed a thief's order to erase, and called it undone

Status: the silence is fixed. That the order is carried is in [the limits](../../docs/reference/limits.md)

**Found by** a trial of [the fix for undone seals](recovery-drops-seal-that-a-unit-has-used.md), on real processes.

**How it showed.** A thief's order reaches one hub, which is then lost, and one unit. After the recovery that unit asks for `resolve-fork`. The command listed the order as undone, named no key, and signed it again. Submitting that erased another unit's saved record.

**Cause.** Every order is carried over, since a hub that has obeyed one cannot take it back. That reason does not hold for an order that no living hub has, and units had only just begun to keep those.

**Fix.** When a recovery has set a branch aside, the command says that it signs such an order again, and has the hub name its keys. That is what `erase` shows before its own order is submitted.

**What is left.** Nothing tells a thief's order from the owner's, so the operator must judge. There is no way yet to take a branch's seals and leave its orders.

**Test.** `RotationTest.aHubThatErasedForAThiefSaysSoUntilTheAuthorityHasSeenTheOrder`.
