# One team's count hides another's

Status: fixed

**Found by** a review of the merge's rules.

**How it showed.** Two teams counted from one proof, and one unit typed both in. The second won with no doubt, though its amount differed and it was dated earlier.

**Cause.** The merge took a count with the same unit and `covers` for a retyping, so that a person could give it again with `--includes`. The depot's model skipped the case.

**Fix.** A retyping must also have the same amount. Any other is a rival, unless `count --replaces` supersedes the first. The model no longer skips the case.

With no rule at all, each answer to a crossed count would need a record id, to guard against two teams that agree on the amount. That case is in [the limits](../../docs/reference/limits.md).

**Tests.** "two teams that count from one proof" in `counts.txt`, which failed without the fix, and `CounterTest.soAreTwoFromOneProofAtOneUnitUnlessOneCorrectsTheOther`.
