# A hub served an expired certificate beside its renewed files

Status: fixed

**Found by** the script of this name.

**How it showed.** Browsers and Prometheus were refused, and the hub said nothing.

**Cause.** The files were read once, and their dates never.

**Fix.** A thread reads them every 2 s, so no handshake waits for a file. A new pair is served once its key matches and its first day has come, and goes into `api.json`. The log warns a week before expiry, and `/health` fails after it.

**Test.** `ServedCertificateTest`, and `ApiServerTest.aRenewedCertificateIsServedAndPutInApiJsonWithNoRestart`.
