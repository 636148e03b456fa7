# Most of a large pouch is declined as abuse

Status: fixed

**Found by** a review of 0.5.0, with the script `large-pouch-is-declined-as-abuse`.

**How it showed.** After some dozens of parcels, the hub declined the rest of 150 MB, with the newest report among them.

**Cause.** Each parcel says hello, which is charged to the unit's share of the hub's time, and so is hashing records that the hub has. A unit on a link would have waited. The courier took the refusal as final.

**Fix.** The courier waits and asks again after any refusal that ends by itself, for about a minute. The hub passes on only the head of a parcel whose records it has. Exempting pouches from the share would have let a courier keep a hub busy with one parcel.

**Cost.** A hub takes at most ten parcels of one unit in a second, which is 5 MB.

**Test.** `PouchModelTest.aBusyHubIsAskedAgain`.
