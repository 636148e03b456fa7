# A passphrase locked an invited unit's key

Status: fixed

**Found by** a trial of the guide, on real processes.

**How it showed.** `roster passphrase` took the folder of a unit that had joined by invitation. The unit then could not start, and the error said only to name another folder. A passphrase file from Notepad was refused too.

**Cause.** The guard knew a node by its `roster` file, which such a folder need not have. The file's byte order mark counted as part of the passphrase.

**Fix.** An invitation also marks a node, the error names `--none`, and the mark is dropped.

**Test.** `PassphraseTest.anInvitedUnitsKeyTakesNone` and `aByteOrderMarkIsNoPartOfIt`.
