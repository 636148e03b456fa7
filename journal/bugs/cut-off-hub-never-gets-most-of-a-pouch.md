# A hub that is cut off never gets most of a pouch

Status: fixed

**Found by** a tester, with the script `cut-off-hub-never-gets-most-of-a-pouch`.

**How it showed.** In a partition, `deliver` gave the hub the first parcel of three units, and called it silent. The fourth unit's closure never arrived, and an override passed it.

**Cause.** The hub answered 503 when it had too few receipts, and the courier took that for no answer.

**Fix.** Any answer leaves only that parcel in the pouch, and the courier goes on.

**Cost.** Each parcel takes 20 s at such a hub.

**Test.** `PouchModelTest.aHubThatCannotSaveIsStillGivenEveryParcel`.
