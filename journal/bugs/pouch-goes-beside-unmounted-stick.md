# A pouch is filled beside a stick that is not mounted

Status: fixed once a unit has filled a pouch at that mount. The first time, `put` only says that the folder is on the unit's own disk

**Found by** a review of 0.5.0, with the script `pouch-goes-beside-unmounted-stick`.

**How it showed.** `put` made the folder on the laptop's disk and exited with 0. The driver left with an empty stick.

**Cause.** Any folder would do.

**Fix.** A unit remembers where its sticks were mounted, and refuses a folder there while nothing is. That also catches an empty mount point, which refusing absent folders would not. A folder on the unit's own disk stays allowed, since people copy pouches by other means.

**Cost.** A small file, `data/pouch-mounts`.

**Test.** `PouchCommandsTest.aStickThatIsNoLongerMountedIsRefused`. `aFirstPouchDoesNotGoBesideAStickThatIsNotMounted` is expected to fail.
