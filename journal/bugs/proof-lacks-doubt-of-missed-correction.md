# A proof lacked the doubt of a correction that missed

Status: fixed

**Found by** a tester's script, `proof-lacks-doubt-of-missed-correction`.

**How it showed.** A withdrawn report stood in a valid proof with no doubt, while the hub that signed it listed `unmatched_id`.

**Cause.** That doubt was the hub's own word, and no cause of the merge.

**Fix.** It is cause 22 of [version 4](../fourth-query-version.md). The index used to look only where it had lacked the listed id itself. A signed rule must go by the frontier, so it now judges each copy, and keeps the verdicts.

**What it cost.** Nothing that was measured.

**Test.** `alike.txt`, `LaterVersionTwinTest` and `AwayUnitTest.thatDoubtStopsATruckAndIsInTheKeysProof`.
