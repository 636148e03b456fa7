# Behind a tunnel that drops large packets, a hub never links again

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** After one outage under load, each new link timed out.

**Cause.** The answer to a UDP probe went inside the TLS connection, behind a full TCP segment that the tunnel
dropped for good.

**Fix.** A probe is also answered by the way that it came.

**Test.** `PathTest.aLinkMovesToDatagramsThoughItsConnectionIsStuck`, which fails without the fix. The
script exits with 0.

**Cost.** One small datagram for each probe.
