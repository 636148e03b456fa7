# A go says nothing of a denied closure

Status: fixed

**Found by** reading what narrowing a grant does to an honest unit that is away.

**How it showed.** The unit reported a mined road past its cut-off, and `decide` said go on an older report with no warning.

**Cause.** Only histories had denied records, and `decide` reads none.

**Fix.** The query of overruled reports also has each unit's last denied record, and `decide` prints them. [The design](../grants.md#telling-the-dispatcher) has the limits.

**Test.** `GrantCommandsTest.aGoListsDeniedReportsOnItsKeys`.
