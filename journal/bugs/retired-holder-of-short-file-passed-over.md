# After a declared loss, an ordinary change freed a stopped hub with a needed share

Status: fixed

**Found by** `SilentHoldersTest`, in 6 of 200 seeds. The test was then narrowed, and the loss was listed as a limit, since a lone holder's word cannot be told from a liar's. That is true, but it is a reason to wait.

**How it showed.** A forced change left a photo with just enough shares, one at a hub that was down. A later, ordinary change retired that hub and said that it could go. With it went the photo.

**Cause.** A hand-over passes over `f + b` hubs, since a saved file has more honest holders than that. After a declared loss it may not have. The rule relied on a running holder to object, and that failed in three ways:

| Running holders | Why none was heeded |
|---|---|
| One, with `b = 1` | It was passed over as a liar would be |
| None, since one share rebuilds the file | Nobody knew of the file. This needs only three hubs and no liar |
| None, since the other was down too | The same |

| Option | Outcome |
|---|---|
| Pass over no running hub that objects | Reasoned. It mends only the first way |
| After any declared loss, never pass over a retired hub | Reasoned. Every dead hub would need a forced change for ever after |
| Remember which hubs have said yes since the loss | Reasoned. Two holders that run in turn both say yes, and the file stays short. `norDoHoldersThatRanInTurnEndTheCaution` plays that |
| **Pass over no retired hub until every hub has said that it has no such file** | Chosen |

**Fix.** A yes despite a short file now names the silent hubs, in the field that leftovers already used, so no message changes and hubs of 0.4.1 count it as before. When a hand-over is done and all present hubs have given a yes that names none,
each notes that epoch. While its note is older than the last forced change, a hub waits for every hub that an ordinary change retires. A new hub has no such note, and goes on once more than `b` of the earlier hubs have noted the hand-over as done.

**The way out.** A forced change gives up the hubs that it retires, as before. So a liar that never answers costs one forced change for each later change that retires it or a dead hub, and forcing it out ends that.

**Test.** In `SilentHoldersTest`, the three cases of `aStoppedHolderOfAShortFileIsAwaitedWhoeverSpeaksForIt` and the test above fail without the fix. Three more cover the warning that names the file, the liar, and the end of the caution.
The simulator's administrator now forces out a destroyed hub that an ordinary change retired after a declared loss, as the manual says.

**Cost.** A hub that was down at a forced change, stayed in the roster and never returns must be forced out, even if it had no needed share. Until then its peers ask each other for their word every 3 s.
A hub that still runs 0.4.1 goes by the old rule, and others follow once more than `b` have.
