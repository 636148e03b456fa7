# The roster confirms a guess of an erased key

Status: open

**Found by** [a review of the manual's warnings](../warnings-that-look-like-faults.md).

**How it shows.** Any token can fetch the roster, and every full proof has it. Whoever guesses a kind and a key can see whether that key was erased, even with no right to read the kind. No value leaks.

**Cause.** An order lists a plain hash of each kind and key, so that every hub, unit and auditor can apply it.

**The fix, not made.** Key that hash with a secret for each kind, which only hubs, its writers and its auditors get. That takes a new sort of order, a way to hand out and back up the secret, and a change to both checkers. Orders that are on the roster already would stay as they are.

**Test.** `RosterTest.theRosterAloneConfirmsNoGuessOfAnErasedKey`, expected to fail.
