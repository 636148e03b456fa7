# 0.1 ignored a pin in silence

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** Its `verify` passed a proof that the pinned `trust.json` forbids.

**Cause.** The pin was added under the file's old version.

**Fix.** A pinned file has version 2. Both checkers still enforce a pin under version 1.

**Test.** `VerdictTest.aPinGoesThroughALinkAndKeepsTheModeButNotTheVersion`, and the agreement test, which uses
both versions. The test fails without the fix. The script exits with 0.

**Cost.** 0.1 and 0.2 refuse a newly pinned file. One that 0.2 pinned must be pinned again to be refused by 0.1.
