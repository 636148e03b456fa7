# `ingest` never finishes over a thin link

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** The hub hung up on a request that was still arriving after 90 s.

**Cause.** Only whole requests counted as activity.

**Fix.** Arriving bytes do. Strangers gain nothing by trickling, since they give way by age.

**Test.** `ApiServerTest.anUploadIsGivenUpOnlyOnceItStopsArriving`, in virtual time. The script `slow-upload-is-cut-off` now exits with 0.
