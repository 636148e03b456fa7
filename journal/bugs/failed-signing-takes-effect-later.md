# A revocation whose command failed goes out with the next change

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** The change file could not be written, and the authority's folder had the change all the same.

**Cause.** It was stored before the file was written.

**Fix.** The file is written and synced under another name, then the folder takes the change, then the file is
renamed. The error says whether anything was signed.

**Test.** `SigningTest.aChangeWhoseFileCannotBeWrittenIsNotSigned`, which fails if the folder takes the change first.
The script `failed-signing-takes-effect-later` now exits
with 0.
