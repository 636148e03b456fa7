# An unsaved record that was lost for good froze a mirror

Status: fixed

**Found by** [a review of the manual's warnings](../warnings-that-look-like-faults.md).

**How it showed.** An edition had a record that was not yet saved. Its unit and the few hubs that held it were then destroyed. Every later edition "lacks records that the mirror has", so the depot saw no later closure until that unit was revoked.

**Cause.** [A mirror never went back](../mirrors.md#never-going-back), and had only one edition. It cannot tell a record that is lost from one that a liar leaves out.

**Fix.** It no longer has to tell. It takes an edition with fewer records if that is dated ten minutes later, and was asked for while the mirror had its present one. The old edition stays in the same file for as long as its extra records change a value.
Those keys have the doubt `unsaved_records`, and an override heeds both editions there. That ends when the records come, their unit is revoked or a loss is declared.
The first version ended it too soon, after [a restored unit's record](restored-unit-makes-mirror-forget-closure.md) or [a later receipt](later-receipt-makes-mirror-forget-dropped-row.md).

**Cost.** The file has one more edition for each such loss, up to 64 MiB in all, beyond which renewals stop until a unit is revoked. Release 0.5.0 takes such a file for damaged, and fetches a new one. While an old edition is kept, a key is also doubted if a later record
revives an older report there or changes a part of its sum, since a lost withdrawal looks the same. The ten minutes are by hubs' clocks, so an edition that fast clocks have dated ahead waits that much longer. An old edition stays on the disk whole, even if the scope is narrowed meanwhile.

**Tests.** `MirrorModelTest.norDoesAnUnsavedRecordThatIsLostForGood`, and `MirrorLossTest`, which compares each answer with the merge of all that the mirror has ever shown.
