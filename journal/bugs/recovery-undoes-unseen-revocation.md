# A recovery from an old file undid a revocation

Status: fixed

**Found by** [the first trial of installing](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** `recover --seen` was given an old change. `submit` printed "Undone" and exited with 0, and the revoked unit's records counted again.

**Cause.** Nothing held up a recovery, since a thief could otherwise sign one more change each time. So the list came after the harm.

**Fix.** `submit` lists the unseen changes and stops. `--undo-unseen` covers whatever the hub has at that moment, so a thief can cost one more command and no more. Stopping only for revocations was rejected, since an undone seal or grant does as much harm.

**Cost.** A hub that is cut off with a later change still undoes it when it hears of the recovery. That was [a bug of its own](recovery-at-cut-off-hub-undoes-revocation.md).

**Test.** `RotationTest.aRecoveryFromAnOldRosterUndoesNoRevocationUnasked`. Two tests of a thief's late change now give the option.
