# A healed partition fills every disk

**Found by** the script `service/healed-split-fills-every-disk`, on release 0.4.0.

**How it shows.** On each side a unit saves until it is refused. After the heal no hub can hold both sides' records, so all stay provisional and save nothing.

**Cause.** `SharedRoom.roomFor` keeps nothing back for what hubs out of reach may save.

**Fix.** A hub assumes that each peer which it does not hear takes as much as each hub on its own side, and keeps that room back until it holds what the peer returns with. Columns and new shares leave it free too. [Sharing the disks](../sharing-the-disks.md#partitions) has the options.

**Test.** `SharedRoomTest.aHealedPartitionHasRoomForBothSides`, also with sides that cannot save and with restarts, and `roomThatWasKeptBackForAHubIsGivenOutWhenItReturnsWithNothing`.

**Cost.** A dead hub cannot be told from a cut-off one. With one hub of three down, heavy units get two thirds of the room until it returns or is retired.
