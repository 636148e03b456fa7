# A recovery at a cut-off hub dropped a unit with its saved records

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** The hub had missed an enrolment. Once its link was back, no hub saved, and the only way on was `--force`, which dropped the unit.

**Cause.** `recover` took the roster of `--hub`, and `submit` compared with that hub alone. Neither asked whether the hub could know of every saved change. Nor could `resolve-fork` keep a branch that a recovery had set aside.

**Fix.** Both now need [a complete proof, or the rosters of `R` hubs](../guards-of-the-roster.md), and otherwise stop and say what `--undo-unseen` would waive. `rotate` and `ingest` pass the same guard. An owner who has waived it can take his branch back with [`resolve-fork --keep ROOT`](../what-a-recovery-keeps.md), with no force.

**Cost.** A change of keys cannot be submitted while fewer than `R` hubs are in reach, unless the operator waives that.

**Test.** `GuardedStepsTest.noStepUndoesARevocationThatItsHubHasMissed`, and `RotationTest.aThiefWhoForksTheRosterDoesNotHoldUpARecovery`. `RotationTest.anOwnerTakesBackAnEnrolmentAndAChangeOfHubsThatHisRecoveryUndid` has the way back.
