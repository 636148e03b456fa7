# A resolve and an undo both correct one double import

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A delivery of 100 added up to 0 with no doubt.

**Cause.** Each adds a difference, and no rule covered the pair.

**Fix.** An undo and a correction that supersedes the same import are both in doubt, as `corrected_twice`. A
further `resolve` ends that.

**Test.** `DoubtRulesTest.rowsThatAreBothCorrectedAndUndoneAreInDoubt`, which also runs the story by the rules
of 0.2 and shows their answer. The script `resolve-and-undo-correct-twice` now exits with 0.

**Cost.** It is part of [the second rules of doubt](../second-rules-of-doubt.md).
