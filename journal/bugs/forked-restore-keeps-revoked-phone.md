# A restored unit whose log had forked went on admitting a revoked phone

**Found by** a tester's script, `forked-restore-keeps-revoked-phone`.

**How it showed.** The unit took a form before it reached a hub. A phone that was revoked since the backup was then admitted even after a `flush`, and its reports counted.

**Cause.** `LogFollower` followed only the unit's own branch, and the revocation was on the other.

**Fix.** `ForkReader` asks the hub where each branch ends, checks the unit's own signature on it, finds the fork by halving, and reads from there. `ForkFollower` obeys its revocations.
A gateway that knows of a branch and has never read it answers 503. It reads again once in each run, since a second, shorter branch does not raise `other-copies`.

Asking at every request was rejected, since it would cost each phone a round trip on the unit's thin link, for good.

**Test.** `PhoneFaultsTest.aRestoredUnitWhoseLogForksAdmitsNoRevokedPhoneAndItsEditsCount`, and `SubmissionsTest.noPhoneIsAdmittedUntilAnotherBranchHasBeenReadOnce`.

**Cost.** A unit with a forked log needs a hub of this release once before it serves phones. Its first request after each start waits while the other branches are read.
