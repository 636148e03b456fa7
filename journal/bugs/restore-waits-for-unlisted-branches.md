# A restore from an export of 0.1 waits for ever if a revoked unit had over eight branches

Status: open

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** The hub that took the export settled, and the others never did.

**Cause.** The forced change expects every branch in the export, and hubs offer each other only eight of a revoked
log.

**Where it stands.** Not tried. The signing command cannot tell which eight hubs will list, so hubs should pull the
entries that are expected. Until then, ingest the export at every hub.

**Test.** None in the repo, which has no such export.
