# A unit on a thin link once saved too slowly

Status: open

**Found by** the script `thin-unit-drowns-in-dials`, in one run on a busy machine.

**How it shows.** Only 96 of 120 records were saved in time.

**Cause.** That run was not traced. [Two likely causes](thin-link-filled-by-probes-and-quotes.md) are fixed, but the failure was never reproduced, so it is not known to be gone.

Units have since stopped [asking for quotes after a long roster](roster-passes-for-distance.md), or soon after a slow dial. With that, the script passed four runs of four,
at loads of 100 to 500 on 32 cores.

A third likely cause is fixed too: [a starved node underrated its uplink](starved-node-underrates-its-uplink.md). With an early form of that fix, three runs at once passed,
in 99 to 103 s each, on ten cores that tests also filled.

**Test.** None in the repository.
