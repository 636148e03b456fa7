# Running out of file handles silenced a unit for good

Status: fixed

**Found by** a trial of 0.5.0 on real processes.

**How it showed.** With 1,024 handles allowed and 1,100 connections for three seconds, the unit never answered again, and did not exit.

**Cause.** Netty logged the failed accept. A first log line opens the JDK's file of time zones, which failed with an error that ended the server's one thread. Nothing watched that thread.

**Fix.** The server reads the zones as it starts. If its thread ends for any other cause, so does the process.

**Test.** `launch/test/build.test.mjs` checks that the zones are read. Nothing tests the exit, since we know no other way to end that thread.
