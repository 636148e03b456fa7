# A hub whose syncs had failed keeps an erased key

Status: open

**Found by** `muster sim --seeds 9300468 --erasing --granting --attaching`, one of 3,200 seeds. It has not been seen on real processes.

**How it shows.** Three orders come while a hub's disk refuses writes. Within 200 ms of the disk's return the hub is done with them, and what a power cut would leave still has an erased record's key.

**Cause.** Not traced, and no fix was tried. `KeyWipe` searches only up to the synced end of the store, so the key may lie past that, in a write whose sync failed.

**Test.** `SimulationTest.aHubWhoseSyncsFailedKeepsNoErasedKey`, which is expected to fail.
