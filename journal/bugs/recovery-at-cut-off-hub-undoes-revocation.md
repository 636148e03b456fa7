# A recovery during a second outage undid a saved revocation

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** A unit was revoked while three of five hubs were down. The key was recovered at one of those three while the other two were down, and the stolen unit's report gave a go.

**Cause.** `recover` took the roster of `--hub`, and `submit` compared with that hub alone. Neither asked whether the hub could know of every saved change. [The first fix](recovery-undoes-unseen-revocation.md) had named this as its cost.

**Fix.** Both now need [a complete proof, or the rosters of `R` hubs](../guards-of-the-roster.md), and otherwise stop and say what `--undo-unseen` would waive. `rotate` and `ingest` pass the same guard.

**Cost.** A change of keys cannot be submitted while fewer than `R` hubs are in reach, unless the operator waives that.

**Test.** `GuardedStepsTest.noStepUndoesARevocationThatItsHubHasMissed`, and `RotationTest.aThiefWhoForksTheRosterDoesNotHoldUpARecovery`.
