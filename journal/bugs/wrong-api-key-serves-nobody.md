# A hub with the wrong `--api-key` says that it serves

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** No reader could connect.

**Cause.** Nothing compared the key with the certificate.

**Fix.** The hub shakes hands with itself in memory as it starts, and exits with 2 if that fails or a file cannot be
parsed.

**Test.** `ApiServerTest.theKeyOfAnotherCertificateIsRefusedAtTheStart`. The script `wrong-api-key-serves-nobody`
now exits with 0.
