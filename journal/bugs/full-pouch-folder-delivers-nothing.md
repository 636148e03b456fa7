# A pouch whose folder takes no more names delivers nothing

Status: fixed. It was tried on a file system with few inodes, and not on FAT32

**Found by** a review of 0.5.0, with the script `full-pouch-folder-delivers-nothing`.

**How it showed.** `put` failed part of the way through. Each `deliver` then failed before it sent anything, so no room ever came free.

**Cause.** Both took free bytes for proof that a write would succeed.

**Fix.** A write that fails is treated as a lack of room. `put` leaves that out, drops the parts of a file that did not fit, and exits with 3. `deliver` wipes first and writes afterwards. A locked stick gives the hubs all that it has, and `deliver` then says that it could not be written.

**Cost.** None.

**Test.** `PouchModelTest.aStickWithNoRoomForNamesCarriesAllInTurnAndALockedOneDelivers`.
