# A mirror stays on a thief's roster after the recovery

Status: fixed

**Found by** [the independent check of the field features](../independent-check-of-the-field-features.md), by reading `Edition.lackOf` while its runs went on. In the test, a thief revoked a unit and signed more changes, and a mirror was renewed under that roster.
After `roster recover --keep N`, it refused every edition: "its roster does not go on from the mirror's". So it went on showing the thief's view, without the revoked unit's reports, under the old time.

**Cause.** A mirror could change branch only if its unit's roster was at least as long as its own. That took length for progress, but a recovery or `resolve-fork` often leaves a shorter roster.

**Fix.** It also takes a roster that has later keys, or that names its own as abandoned.
A mirror that stopped short of an abandoned branch's tip [is covered too](mirror-stays-on-an-abandoned-branch.md).

**Tests.** `MirrorKeyChangeTest.itLeavesAThiefsRosterThatIsLongerThanTheRecoveredOne` and `itLeavesALongerBranchThatTheAuthorityGivesUp`.
