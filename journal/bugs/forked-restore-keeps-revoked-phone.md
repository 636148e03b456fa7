# A restored unit whose log has forked goes on admitting a revoked phone

Status: open

**Found by** a tester's script, `forked-restore-keeps-revoked-phone`.

**How it shows.** The unit takes a form before it reaches a hub. A phone that was revoked since the backup is then admitted even after a `flush`, and its reports count.

**Cause.** By a reading of the code, `LogFollower` follows only the unit's own branch, and the revocation is on the other.

**Test.** None in the repository.
