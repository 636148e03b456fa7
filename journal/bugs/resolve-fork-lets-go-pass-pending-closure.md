# Resolving a fork let a go pass a pending closure

Status: fixed, before any release

**Found by** a tester's script, `resolve-fork-lets-go-pass-pending-closure`.

**How it showed.** A unit was limited on one branch of the roster while it was away. Its denied closure rightly stopped a truck, until `resolve-fork` kept the other branch.

**Cause.** Which denied records are pending rests on all grants that a unit has ever had. `ForkResolution` carried only the last.

**Fix.** If the kept branch would forget a right that the other had given, the change first gives that right, and then the grant that stands.

**Test.** `ForkResolutionTest.whatAUnitWasOnceGrantedOnEitherBranchStaysPending`. **Cost.** One more record in such a change.
