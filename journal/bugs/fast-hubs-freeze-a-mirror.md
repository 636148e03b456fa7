# Hubs whose clocks were fast freeze a mirror

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** All hubs ran a day ahead, and were then set right. A road was closed, and the mirror went on showing it open, with "everything saved before" tomorrow. It refused each new edition as older, by a link and by a pouch.

**Cause.** An edition with an earlier time was refused, whatever records it had.

**Fix.** It is taken if the mirror's own time is in the future by the unit's clock, and the edition has more records. It must still have no fewer of any unit. The unit's clock alone would not do, since one that starts at 1970 would let old pouches in. Until a renewal, the label still has the hubs' wrong time.

**Test.** `MirrorModelTest.hubsWhoseClocksWereFastDoNotFreezeIt`.
