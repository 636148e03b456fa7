# The pouch's model test blamed the courier for a parcel that was already gone

Status: mended by a cause that is inferred

**Found by** a run of all tests.

**How it showed.** In one run, `whatAPouchCallsSavedIsSaved` found at seed 3 that a parcel had left the stick with no honest holder. Three other runs of the same seeds passed, so its seeds do not fix a run.

**Cause.** By reading, and not reproduced: the test lists the parcels in a copy that a simulated power cut makes. That copy can have a parcel whose deletion by the meddling carrier was not synced, and the test then takes its absence for a wipe. The courier wipes a readable parcel of records only after it has counted the receipts.

**Fix.** The test judges only the parcels that the courier can see. If it fails so again, this cause is wrong, and a pouch may lose records.

**Test.** That one.
