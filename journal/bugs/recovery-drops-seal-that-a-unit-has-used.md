# A recovery dropped a seal that a unit had used

Status: open

**Found by** a script of this name, on the programs of 0.5.0 and of the first fixes.

**How it showed.** A seal reached one cut-off hub and a unit there. The key was then recovered at another hub, past every guard. The unit wrote its next casualty
in the clear, the first one opened at that one hub alone, and nothing said so.

**Cause.** A unit forgot every branch that new keys outranked. The hub kept it in silence.

**Fix.** The unit [keeps the branch](../what-a-recovery-keeps.md#what-a-recovery-has-not-seen), and refuses the kind. The refusal, `flush`, `pouch take` and the
`status` of both nodes name `resolve-fork`, which seals the kind again and has every hub copy the key. The hub is not safe to stop until then.

**What is open.** Nothing is lost or leaks now, but the mending takes that step. The script as first written takes none, so it still finds that the first record opens only at the one hub. With the printed step it is right.

**Test.** `RecoveryModelTest`, and `RotationTest` on real hubs, where `itsRecordOpensAtEveryHubEvenBefore` is expected to fail.
