# `carry` brought back a copy that had been superseded

**Found by** a tester who read the code. It then showed on real processes.

**How it showed.** A unit encrypted a queued report, and then superseded it by the id that its export listed. It was revoked before it had sent either.
After `carry`, the report stood.

**Cause.** A copy of a copy keeps the first origin. No hub had the copy in between, so its id named nothing.
Late encryption already replaced such ids, and the other places that copy records did not.

**Fix.** All of them use `Copier`, which lists the origin in place of that id.

**Test.** `CarryTest.aCopyThatNoHubHadStaysSuperseded`.

**Cost.** Two ids in memory for each record that is a copy already. A plain record whose list has changed no longer equals a retry that lists the old id.
