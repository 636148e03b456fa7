# A hub never finishes an erasure

Status: open

**Found by** the fault simulator, in one of the 20,000 seeds that were run on 1265a47b. Of those, 5,000 had grants and erasures.

**How it showed.** Three minutes after the faults ended, `h2` had not carried out its orders. It said that it could not wipe, and erased keys can remain on its disk.

**Cause.** `SlotWiper.before` reads the eight bytes before a slot and gets an I/O error, probably from a bad sector. `KeyWipe` then never passes its first segment. To skip that slot could leave a readable key.

**To repeat it.** `muster sim --seeds 5015313 --erasing --granting --trace`
