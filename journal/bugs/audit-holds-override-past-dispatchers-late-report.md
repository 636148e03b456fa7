# `audit` held an override past its dispatcher's late report

Status: fixed

**Found by** the script `audit-holds-override-past-dispatchers-late-report`.

**How it showed.** A closure from before the truck left was typed in afterwards, at the unit that sent it. The audit said HELD, and exited with 0.

**Cause.** Records after the decision in its own log were exempt from the search for backdated ones.

**Fix.** [The review now looks for what its frontier lacks](../held-needs-evidence.md). No log is exempt.

**Test.** `AuditModelTest.aLateClosureIsNotHiddenByTheDispatchersLogOrByWhatFollowsIt`, and its drawn stories.
