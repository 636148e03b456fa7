# `erased` said done at a hub that could not delete a share

Status: fixed

Found by the script `privacy/erased-says-done-with-share-left`, of the independent check of bce50d03.

**How it showed.** A folder refused changes while the order came. The share stayed, and the hub was listed as done.

**Cause.** A failed deletion, listing or read was passed over, and the pass counted as done.

**Fix.** An order is done only after a whole listing, in which each share was deleted with its folder synced, or was read and found to be of another record. What failed is tried again every 2 s, and holds up no other share. A share whose header reads well and is corrupt could be of any record and serves nobody, so an order deletes it.

**Test.** `ShareDiskFaultsTest.anErasureIsNotDoneWhileAShareMayBeLeft`, with each of the three faults.

**Cost.** A header that can never be read, and that no peer replaces, keeps the hub at "Not yet" until the file is deleted by hand. Each deletion syncs a folder.
