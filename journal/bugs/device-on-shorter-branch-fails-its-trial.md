# After a restore, a device on the shorter branch of its log was never let in

Status: fixed

**Found by** a trial of the operator's tools, by reading. The test then showed it on real hubs.

**How it showed.** A forced change expected both branches of an invited unit's forked log. The device with the shorter one had written on, and was refused at
every try, so its saved records did not come back while the other copy stayed away.

**Cause.** The hub always asked for the last record of the longest expected branch that the device's log was long enough to have.

**Fix.** Each failed trial of a unit moves on to the next expected branch.

**Cost.** One more link for each such branch. A stranger with the invitation can make the true device need more tries.

**Test.** `InvitationsTest.alsoWhenALongerBranchOfItsLogIsExpectedToo`.
