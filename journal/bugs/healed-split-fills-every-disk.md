# A healed partition fills every disk

Status: open

**Found by** the script `service/healed-split-fills-every-disk`, on release 0.4.0.

**How it shows.** On each side a unit saves until it is refused. After the heal no hub can hold both sides' records, so all stay provisional and save nothing.

**Cause.** `SharedRoom.roomFor` keeps nothing back for what hubs out of reach may save.

**Test.** None in the repository.
