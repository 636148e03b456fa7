# A scanned invitation with a byte-order mark was "no invitation"

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md). The picture of the QR code got the same words, and the option's help invited pasting the text itself.

**Fix.** All but printable ASCII is dropped before the checksum is tested, which also reads UTF-16. A picture is told to be scanned.

**Test.** `InvitationsTest.anInvitationMayBeSavedWithAByteOrderMark`.
