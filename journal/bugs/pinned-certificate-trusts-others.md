# The certificate in `api.json` vouched for others

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** `muster` gave its token to a server whose certificate the pinned one had signed.

**Cause.** It was used as a root.

**Fix.** The server's own certificate must equal it.

**Test.** `ApiServerTest.aCertificateThatThePinnedOneSignedIsRefused`. The test fails without the fix. The
script exits with 0.

**Cost.** An `api.json` that was edited to hold an authority's certificate no longer works.
