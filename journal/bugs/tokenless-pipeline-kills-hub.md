# Queued requests with no token fill a hub's heap

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** Each connection held 512 KiB.

**Cause.** Sixteen requests could wait on each of 4,096.

**Fix.** A stranger may have two. See [strangers at the API](../strangers.md).

**Test.** `StrangersTest.aStrangerCannotQueueRequests`. The script `tokenless-pipeline-kills-hub` now exits with 0.
