# After a carry, any edit repeats a protected report

Status: open

**Found by** a tester, as a lead, which a run with a hub and a gateway confirmed.

**How it showed.** A phone reported one road of an erasable kind three times, and the records were carried to a new key. It then mended two remarks.
The road was contested, with `hidden_report`. A plain kind was not.

**Cause.** A hidden value is compared by a digest under its writer's key. The successor lacks that key, so it must take the first edit of each form for a change.

**Fix.** None yet, and none was built. The successor could keep the old key, but whoever took it could then test guesses of all the old records.
Or it could refuse the edit until the phone has sent the earlier version, and note a digest of that under its own key.

**Test.** `PhonesTest.anEditThatChangesNothingContestsNothingAfterACarry`, which is expected to fail.

**Cost.** Nothing is lost. `muster resolve` ends the contest.
