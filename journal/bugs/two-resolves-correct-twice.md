# Two resolves with a delivery between them both count

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** The true stock was 105 and the sum was 5, with no doubt.

**Cause.** Corrections were paired only by a hash of the whole answer that they rested on.

**Fix.** Two corrections that supersede one record are in doubt. A correction never supersedes what it saw
superseded, so an overlap shows that neither saw the other. This covers corrections that 0.2 wrote.

**Test.** `DoubtRulesTest.twoCorrectionsOfOneDoubtAreInDoubtWhateverTheirNames`, which also runs the story by
the rules of 0.2 and shows their answer. The script `two-resolves-correct-twice` now exits with 0.

**Cost.** It is part of [the second rules of doubt](../second-rules-of-doubt.md).
