# A fast clock at the authority hid units from `audit`

Status: fixed

**Found by** the script `fast-authority-clock-hides-units-from-audit`.

**How it showed.** A unit that was enrolled by a change dated tomorrow was left out, and an override past its closure held.

**Cause.** The roster of the time ends at its first later date, and records of units that it lacked were never looked for.

**Fix.** [The review now looks for what its frontier lacks](../held-needs-evidence.md). That covers every unit of today's roster, also successors and those that `resolve-fork` enrols again.

**Test.** `AuditModelTest.anAuthoritysFastClockHidesNoUnit`.
