# A hub that boots before its name service stays down

**Found by** the script `boot-without-names-keeps-hub-down`.

**How it showed.** After a power cut, a hub with a name in `--listen` or `--api-listen` exited with 2, after which the service never starts it again.

**Cause.** One message and one exit code served both a malformed address and a failed look-up.

**Fix.** A failed look-up exits with 1, as an address that is not up yet does, so the service tries again every two seconds.

**Test.** `machines.test.mjs`.
