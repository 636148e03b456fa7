# The second checker could not read an export with a sealed record

Status: fixed

**Found by** a tester, with the script `second-checker-cannot-read-sealed-export`.

**How it showed.** `--records` said "bytes are left over".

**Cause.** It did not pass over the key slot after a protected record.

**Fix.** It does.

**Test.** `checker/test/rules.test.mjs`.

**Cost.** None.
