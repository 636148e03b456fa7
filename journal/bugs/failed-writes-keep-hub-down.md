# A hub does not start while its disk fails writes

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** It exited with "Input/output error" again and again, though every record was readable.

**Cause.** A start wrote the last batch again, or cut a torn one, and gave up if that failed.

**Fix.** That work is owed by the committer, which does it before the first batch. So nothing is signed until it
is done. A batch that `synced` covers is not written again.

**Test.** `BadSectorTest.aStoreOpensOnADiskThatFailsWritesAndResumesByItself`. The script
`failed-writes-keep-hub-down` now exits with 0.

**Cost.** None.
