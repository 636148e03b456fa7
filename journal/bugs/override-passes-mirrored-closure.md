# An override with no hub passed a closure that the mirror showed

Status: fixed

**Found by** reading the desk against [what an override waives](../what-an-override-waives.md). In [a trial](../trial-of-installing-keys-and-the-desk.md), it also took 5,000 from a stock that the mirror showed as 990.

**Cause.** The mirror came after that rule. "A go never comes from it" was built as "no verdict reads it".

**Fix.** With no complete read, `LastKnown` works the unit's own later records into the mirror's values, and whatever they speak against needs `--despite`. An auditor need not check that, since it only stands in the way.

| Case | Rule |
|---|---|
| A cut-off hub has every record of the mirror | Its word replaces the mirror's, so a road that was reopened at the site needs no tick. Times were tried first, but a hub's may be 5 s early |
| The unit has reported on the key since | That replaces its own earlier report, and those that it supersedes. Another unit's closure still stands, as in the merge |
| A limit on age | Not judged. The mirror's newest report says nothing of the newest |
| A take that the mirror has merged is cancelled | Its stock stays out until the next renewal, which errs toward a tick |
| The words | They quote no value, since the mirror's token may read more than the desk's |

`LastKnown` guessed at the merge, and was [replaced](../all-that-an-override-has-seen.md).

**Test.** `MirroredOverrideTest`.
