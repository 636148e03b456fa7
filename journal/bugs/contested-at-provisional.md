# `query --contested --at` was provisional at a hub that held the frontier

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** It exited with 3 at a hub that had heard no witness.

**Cause.** Each kind was read by the proof's hash, which a provisional proof shared.

**Fix.** Each kind is read at the frontier itself. A page that cites another proof than the first now stops the
command.

**Test.** `VerdictTest.contestedKeysAtAFrontierAreHistoricalAtAHubWithNoWitness`. The test fails without
the fix. The script exits with 0.

**Cost.** The frontier is sent once for each kind.
