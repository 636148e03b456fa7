# A recovery at a cut-off hub let a stolen device write again

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** The hub had missed a revocation. The recovery outranked it everywhere, and the second `submit` said "Saved".

**Cause.** `recover` took the roster of `--hub`, and `submit` compared with that hub alone. Neither asked whether the hub could know of every saved change.

**Fix.** Both now need [a complete proof, or the rosters of `R` hubs](../guards-of-the-roster.md), and otherwise stop and say what `--undo-unseen` would waive. `rotate` and `ingest` pass the same guard.

**Cost.** A change of keys cannot be submitted while fewer than `R` hubs are in reach, unless the operator waives that.

**Test.** `GuardedStepsTest.noStepUndoesARevocationThatItsHubHasMissed`, and `RotationTest.aThiefWhoForksTheRosterDoesNotHoldUpARecovery`.
