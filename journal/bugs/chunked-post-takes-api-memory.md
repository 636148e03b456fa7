# One follower that posts in chunks uses up the API's memory

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** Three of four followers were refused.

**Cause.** A body of unknown length was charged as the largest possible.

**Fix.** Its lease grows as chunks come.

**Test.** `SlowReadersTest.aBodyInChunksIsChargedForWhatHasCome`. The script `chunked-post-takes-api-memory` now
exits with 0.
