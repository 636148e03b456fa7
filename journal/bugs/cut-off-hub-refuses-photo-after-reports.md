# A cut-off hub refuses a large record after many small ones

Status: open

**Found by** the script `service/cut-off-hub-refuses-photo-after-reports`, on release 0.4.0.

**How it shows.** After 2,000 small reports, a record of 200 kB is refused for lack of room, though there is plenty. Later records wait behind it, and `status` shows no refusal.

**Cause.** `SharedRoom.admits` takes every record that peers lack to be as large as those now offered. `SharedRoom.refusing` does not make that estimate.

**Test.** None in the repository.
