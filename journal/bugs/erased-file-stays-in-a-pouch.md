# The file of an erased record stays in a pouch

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it shows.** A record is erased between `put` and `deliver`. Hubs refuse its file, so its parcels stay, and each later `deliver` exits with 3 until they are deleted by hand. The file's key was in the record's parcel, which is wiped. A revoked unit's parcels stay in the same way.

**Cause.** The courier wipes only on receipts. A refusal is one hub's word, and a parcel's label does not show what would erase it.

**Fix.** The label now has a hash of what the record says of its file. If an order erases that, the hub shows it, and the courier checks it against the label and the signed roster before it wipes the parcels.
The share's name alone would not do: it does not bind the kind, so a liar could have cited another kind's expiry. The courier learns the erased record's kind, time and place in its log.
`take` also finishes the erasure before it reports, since it used to call the file unsaved. A revoked unit's parcels still stay: its cut-off may yet be raised.

**Test.** `PouchCommandsTest.theFileOfAnErasedRecordLeavesThePouchAndALiarWipesNoOther`.
