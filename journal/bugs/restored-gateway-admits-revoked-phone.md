# A restored gateway that had reached no hub admitted a revoked phone

**Found by** the fixing of [the case with a hub](restore-lets-revoked-phone-in.md).

**How it showed.** A phone that was revoked after the backup was let in until the unit reached a hub. What it sent meanwhile counted.

**Cause.** The revocation is in the part of the log that only hubs have, and nothing told the unit that it had been restored.

**Fix.** `backup` puts the empty file `from-backup` in its copy. The unit deletes that once it has settled and asked for its other branches. Until then the gateway answers 503, and tries to settle by itself.
A mark had been [turned down](../a-unit-reads-its-own-log.md) because a unit with no link must still write. Appends still do. A phone loses little: with no hub it never gets 201, so it keeps its form anyway.

Telling any copy by its files' inodes or birth times was rejected. It would shut a gateway that was only moved to another disk, or whose file system renumbers at each mount.

**A copy that was made with `cp` or `tar` has no fix,** and is [a limit](../../docs/limits.md#phones). Copy a stopped unit to another tablet, and start it there with no link. In one history the original has been
run since, and has revoked the phone. In the other it was never run again. The copy, its clock and the phone's request are the same in both, so the gateway must answer alike.
To refuse in both is to serve no phone after any start with no link, which is what a gateway is for.

**Test.** `PhonesTest.aRestoredUnitWhoseLogForksAdmitsNoRevokedPhoneAndItsEditsCount`.

**Cost.** A restored gateway serves no phone, not even a blank form, until it reaches a complete hub or the operator deletes the mark.
