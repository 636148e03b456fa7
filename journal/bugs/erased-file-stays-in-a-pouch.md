# The file of an erased record stays in a pouch

Status: open

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it shows.** A record is erased between `put` and `deliver`. Hubs refuse its file, so its parcels stay, and each later `deliver` exits with 3 until they are deleted by hand. The file's key was in the record's parcel, which is wiped. A revoked unit's parcels stay in the same way.

**Cause.** The courier wipes only on receipts. A refusal is one hub's word, and a parcel's label does not show what would erase it.

**Why it is open.** The unit cannot name those parcels either, since their nonce came from the file that it has deleted.

**Test.** `PouchCommandsTest.theFileOfAnErasedRecordLeavesThePouch`, which is expected to fail.
