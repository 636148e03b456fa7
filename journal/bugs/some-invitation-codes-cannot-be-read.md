# Some invitations' QR codes could not be read

Status: fixed

**Found by** the script `some-invitation-codes-cannot-be-read`.

**How it showed.** ZXing, which is in many scanners, failed on 2 to 5% of the pictures.

**Cause.** The codes were valid, but in some a part of the data looks like a corner to that library's search.

**Fix.** Each code is searched for and decoded after it is drawn, and another mask is tried if that fails. No camera was tried.

**Test.** `QrCodeTest`.
