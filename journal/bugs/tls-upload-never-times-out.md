# An upload over TLS hung when the far side stopped reading

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** `ingest` never ended.

**Cause.** The timeout closes the socket, and the JDK's TLS socket waits in `close` for the lock that the stuck
write holds, unless it has a linger time.

**Fix.** TLS sockets linger for 0 s.

**Test.** `ApiServerTest.anUploadOverTlsEndsIfTheFarSideStopsReading`. The test fails without the fix. The
script exits with 0.

**Cost.** A client ends its TLS connections with a reset.
