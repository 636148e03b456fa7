# A go exits with the code of a no-go if its output is lost

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** `decide` took the stock, and exited with 1.

**Cause.** That of [append-exits-1-after-saving](append-exits-1-after-saving.md).

**Fix.** The same.

**Test.** That of the same bug, which goes through the same line. The script exits with 0.

**Cost.** None.
