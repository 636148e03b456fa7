# A unit with a full disk keeps an erased key

**Found by** the script `privacy/full-unit-keeps-erased-key`.

**How it showed.** `flush` exited with 0, and the key was still in the outbox.

**Cause.** Every wipe first wrote a note, and its failure was dropped.

**Fix.** The outbox gives up its spare room for the note. `flush` reports a wipe that still fails.

At first, slots that cannot tear were wiped even if the note failed. The simulator's seed 7100102 showed that when syncs fail, those then read as wiped while the disk has them. `KeyWipeTest.syncsThatFailForAWhileLeaveNoKeyThatOnlySeemsWiped` has the case.

**Test.** `OutboxWipeTest.aFullDiskIsWiped`.

**Cost.** Nothing.
