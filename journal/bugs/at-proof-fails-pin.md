# A read at an earlier frontier failed a later pin

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** After a change of the roster, a hub in service read `--at` an earlier proof, and a pinned
`verify` called the file invalid.

**Cause.** The hub reused the proof that it had made at that frontier, which ends at the old roster.

**Fix.** A past proof is kept and reused only for the roster that the hub has now. Otherwise it is built again,
with the whole roster.

**Test.** `VerdictTest.aReadAtAnEarlierFrontierPassesALaterPin`. The test fails without the fix. The
script exits with 0.

**Cost.** One more build for each past frontier after a change of the roster.
