# A restored gateway that had reached no hub admitted a revoked phone

**Found by** the fixing of [the case with a hub](restore-lets-revoked-phone-in.md).

**How it showed.** A phone that was revoked after the backup was let in until the unit reached a hub. What it sent meanwhile counted.

**Cause.** The revocation is in the part of the log that only hubs have, and nothing told the unit that it had been restored.

**Fix.** `backup` puts the empty file `from-backup` in its copy. The unit deletes that once it has settled and asked for its other branches. Until then the gateway answers 503, and tries to settle by itself.
A mark had been [turned down](../a-unit-reads-its-own-log.md) because a unit with no link must still write. Appends still do. A phone loses little: with no hub it never gets 201, so it keeps its form anyway.

Telling any copy by its files' inodes or birth times was rejected. It would shut a gateway that was only moved to another disk, or whose file system renumbers at each mount.

**A copy that was made with `cp` or `tar` has no fix,** and is [a limit](../../docs/reference/limits.md#phones). Copy a stopped unit to another tablet, and start it there with no link. In one history the original has been
run since, and has revoked the phone. In the other it was never run again. The copy, its clock and the phone's request are the same in both, so the gateway must answer alike.
To refuse in both is to serve no phone after any start with no link, which is what a gateway is for.

**Test.** `PhoneFaultsTest.aRestoredUnitWhoseLogForksAdmitsNoRevokedPhoneAndItsEditsCount`.

**Cost.** A restored gateway serves no phone, not even a blank form, until it reaches a complete hub or the operator deletes the mark.

## A copy made with `cp` or `tar`

The argument above shows only that the two histories must be answered alike, and not that the answer must be yes. Refusing every *copy* is enough, and a gateway that was merely restarted is no copy.
The gateway now notes a stamp of each phone's file, with the time at which that was made. If one differs at a start, it sets the same mark as `backup` does.
A stamp of the phone's own file also notices a restore over the old folder, which leaves the unit's other files as they were.

The earlier objection was to inode numbers, which some file systems change at each mount. The time of making does not change. A gateway that was moved to another disk does wait for a hub, or for its operator to delete the mark. That is the safe default, and its phones keep their forms.

A disk image has the same times, and the argument does hold for that. A folder that no gateway of this release has served from has no stamps.

**Test.** The same test of `PhonesTest`, with `cp -a`.
