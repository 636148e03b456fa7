# A stopped carry kept an erased key

**Found by.** A tester, with the script `privacy/stopped-carry-keeps-erased-key`.

**How it showed.** After an erasure and a flush, the key was still in `UNITDIR/.carry*`.

**Cause.** Only a `finally` block or another carry deleted the second outbox.

**Fix.** Every opening of a unit deletes it, under the lock, before the unit can hear of any order.

**Test.** `SecondOutboxTest.aCarryThatStopsKeepsTheUnsentFilesAndLeavesNothingBehind`.

**Cost.** One listing of the folder at each opening.
