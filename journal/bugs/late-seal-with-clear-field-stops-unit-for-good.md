# A late seal with a large clear field stopped a unit for good

Status: fixed

**Found by** a trial of [the fix for large queued records](large-queued-record-is-sent-in-the-clear.md), which had caused it. No release has it.

**How it showed.** A unit has queued an erasable record of 560 kB, and its kind is then sealed with that field left clear. The record and all after it were never sent.

**Cause.** The fix stopped sending what did not fit, and made room only in plain records.

**Fix.** An erasable record takes the same steps.

**Test.** `AwayUnitTest.soIsAnErasableOneThatItsSealWouldMakeTooLarge`.
