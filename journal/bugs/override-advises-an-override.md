# An override's own output said to give `--override`

Status: fixed

**Found by** a trial of the command.

**How it showed.** The line for an overridden doubt ended with "To go ahead all the same, give --override REASON".

**Cause.** The advice was part of the doubt's words.

**Fix.** It is added only if no override was asked for.

**Cost.** None.

**Test.** `OverrideTest.aDoubtAloneIsOverridden`.
