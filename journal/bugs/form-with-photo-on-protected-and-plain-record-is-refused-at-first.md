# A photo on a protected record and then a plain one was refused

Status: fixed

**Found by** a trial of 0.5.0 on real processes.

**How it showed.** The phone got 403, "The unit has no file", and the form was taken only when it was sent again. With the two records in the other order it worked.

**Cause.** The file waited encrypted, and the protected record took that one copy. The plain record looked only among copies that no record had taken.

**Fix.** It also decrypts one that is taken, if there is no plain copy. That serves apps and `/v1/append` too.

**Test.** `SealedKindsTest.oneFileServesAProtectedRecordAndThenAPlainOne`.
