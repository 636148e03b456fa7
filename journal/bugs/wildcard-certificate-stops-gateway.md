# A wildcard certificate keeps the gateway from starting

Status: fixed

**Found by** a tester, on release 0.4.0.

**How it showed.** A certificate for `*.example.org` alone was refused, as naming no host.

**Cause.** The gateway used the hubs' loader, and a hub needs a name for its access file.

**Fix.** The gateway takes such a certificate. `device add --url` then gives the name.

**Test.** `GatewayCertificateTest`.
