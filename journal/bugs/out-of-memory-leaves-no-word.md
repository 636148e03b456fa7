# A hub that `up` started left no word of running out of memory

Status: fixed

**Found by** a review of 0.3.

**How it showed.** The hub was gone, and `hub.log` ended with an ordinary line.

**Cause.** The JVM says so on standard output, which `up` closes after the first line.

**Fix.** The JVM's own messages go to standard error.

**Test.** `ServiceProcessTest.runningOutOfMemoryIsSaidOnStandardError`.
