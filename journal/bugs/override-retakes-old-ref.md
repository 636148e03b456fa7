# An override with no hub takes the stock of a 0.2 ref again, with no doubt

Status: fixed

**Found by** the fixing of [old-take-taken-again](old-take-taken-again.md), as its limit.

**How it showed.** On real processes: under 0.2 a ref took 100 of 500. After the upgrade the unit was restored, and the ref was overridden with
no hub. The sum was 300 for 400, `complete`, with no doubt.

**Cause.** The unit cannot know of the first take. Hubs count a second subtraction once by its request id, and those of 0.2 have none.

**Fix.** A sum is in doubt if one unit's ref has several subtractions that count in it, and one is of 0.2. That also finds the takes that 0.2 itself
doubled. The story now ends in a doubt, whether or not the log forks, and one `resolve` gives 400. A new ref brings no doubt.

| Option | Why not |
|---|---|
| Give the takes of 0.2 the ids that they would have today | Where 0.2 doubled one, the value at an old frontier would change, and its proofs would fail their audits |
| Let only the new subtraction be a repeat | The sum would be right with no `resolve`. But it changes which records count, so values need a new version, for each checker |
| Refuse an override that takes at a restored unit | With no hub, a unit does not know that it was restored |

**Cost.** One key in the index for each subtraction. A doubled take of 0.2 that someone has made up for by hand is in doubt once.

**Test.** `DoubtRulesTest.aRefThatTookUnderTheReleaseBeforeIsInDoubtIfItTakesAgain` and `OwnRecordsTest.anOverrideThatTakesSuchARefsStockAgainPutsTheSumInDoubt`,
both seen to fail without the fix. `IndexTest` fails if the index lacks the rule.
