# A cut-off hub refuses a large record after many small ones

**Found by** the script `service/cut-off-hub-refuses-photo-after-reports`, on release 0.4.0.

**How it shows.** After 2,000 small reports, a record of 200 kB is refused for lack of room, though there is plenty. Later records wait behind it, and `status` shows no refusal.

**Cause.** `SharedRoom.admits` takes every record that peers lack to be as large as those now offered. `SharedRoom.refusing` does not make that estimate.

**Fix.** `PeerRoom` counts the bytes that this hub has written and each peer has yet to store, in all logs. Refusing and reporting both use that count.

**Test.** `SharedRoomTest.smallRecordsThatPeersLackAreNotTakenForLargeOnes`.

**Cost.** None.
