# An override passed a mirrored closure in another spelling

Status: fixed

**Found by** the script `override-passes-mirrored-closure-in-other-spelling`.

**How it showed.** The mirror of `road:north/` showed that `North/R12` was closed, as a doubt on `north/R12`. An override passed.

**Cause.** `LastKnown` dropped each row outside the mirror's scope.

**Fix.** Every row of the key's signed values and doubts is judged.

**Cost.** None.

**Test.** `OverrideModelTest`.
