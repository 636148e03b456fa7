# A unit with a full disk keeps an erased key

**Found by** the script `privacy/full-unit-keeps-erased-key`.

**How it showed.** `flush` exited with 0, and the key was still in the outbox.

**Cause.** Every wipe first wrote a note, and its failure was dropped.

**Fix.** The outbox gives up its spare room for the note. Even with no note, the slots that lie within one sector are wiped, since they cannot tear. `flush` reports a wipe that still fails.

**Test.** `OutboxWipeTest.aFullDiskIsWiped`.

**Cost.** Nothing.
