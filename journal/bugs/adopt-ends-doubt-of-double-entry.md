# `--adopt` ended the doubt on a double entry

**Found by** the script `adopt-ends-doubt-of-double-entry`.

**How it showed.** A waybill that two units had entered counted twice for good.

**Cause.** Adoption looked only at the doubts that it was meant to end.

**Fix.** A sum with any other doubt is left out.

**Test.** `AdoptionTest.aSumThatHasLostARecordOrHasAnotherDoubtIsLeftOut`.

**Cost.** That sum must be counted.
