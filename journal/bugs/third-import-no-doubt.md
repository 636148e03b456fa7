# A third import of a resolved sheet is in no doubt

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** One delivery of 100 added up to 200 with no doubt, and taking 200 was a go.

**Cause.** `resolve` superseded both earlier imports, and superseded ones were paired with nothing, although one
still counted.

**Fix.** Rows that a correction supersedes still pair with later ones. Rows that are undone, or superseded by
hand, do not.

**Test.** `DoubtRulesTest.aThirdImportOfACorrectedSheetIsInDoubt`, which also runs the story by the rules of 0.2
and shows their answer. The script `third-import-no-doubt` now exits with 0.

**Cost.** It is part of [the second rules of doubt](../second-rules-of-doubt.md).
