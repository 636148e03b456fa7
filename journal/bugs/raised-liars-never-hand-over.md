# Raising `b` in a small cluster stopped it

Status: fixed

Found by the script `raised-liars-never-hand-over`, of an independent test of roster changes.

**How it showed.** One hub, which had once been replaced, was joined by three with `--liars 1`. The new hubs never took over.

**Cause.** A new hub follows `b + 1` settled hubs, by the largest later `b`, and there was only one. It could take over at first hand only if it was itself settled in the epoch before, which a new hub is only in epoch 0.

**Fix.** It may also take over at first hand from `R` hubs that are settled in the epoch before. That trusts them no further than first hand always has for the records of their own epoch. Wherever `R` exceeds the later `b`, the old rule reached the same result in two steps. Refusing the change would have kept such a cluster from ever growing so.

**Test.** `HandOverRuleTest.aNewHubTakesOverFromFewerOldOnesThanMayNowLie`.

**Cost.** None. `HandOverModelTest` has no story that raises `b`, so the new case rests on the argument above.
