# A bad sector under `synced` stalls a hub

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** It stopped taking records some two million later.

**Cause.** Each write into the sector failed, and upkeep stopped there.

**Fix.** A failed write replaces the file, which then lies elsewhere.

**Test.** `StoreDamageTest.aSyncedFileThatCannotBeWrittenIsReplaced`. The script `bad-sector-in-synced-stalls-hub`
now exits with 0.
