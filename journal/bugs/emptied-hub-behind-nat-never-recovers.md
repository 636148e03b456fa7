# An emptied hub behind NAT dialled only hubs that were gone

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** The public hubs had been replaced. A hub behind NAT then lost `data/`, went back to the roster of its enrolment, and stayed lost for good.

**Cause.** Later rosters were kept only in `data/`, and nobody can dial such a hub.

**Fix.** A hub renews the `roster` file beside `data/` whenever its roster changes and has not forked. That copy also mends a roster that has rotted, and `roster show HUBDIR` is now current.

**Cost.** One write of the roster for each change.

**Test.** `ChangesBehindNatTest.lostPublicHubsAreReplacedWithNoForceAndAnEmptiedHubFindsTheNewOnes`.
