# The model of pouches judged a parcel that was not on the stick

Status: fixed

**Found by** `PouchModelTest`, which failed now and then at seed 3, step 58: a wiped parcel had no honest holder.

**Cause.** The test was wrong. It lists the parcels from a copy of the stick, so as not to use up the stick's planned faults, and it makes that copy by a power cut. A cut can bring back a file whose deletion was not synced. So a parcel that the carrier had thrown away was listed before a delivery and gone after it, and passed for one that the courier had wiped. One seed does not always give one run, so it failed only at times.

**Fix.** It judges only the parcels that are on the stick itself.

**Evidence.** Both rules were applied in 237 runs on busy cores: 79 of seed 3, 79 of the 30 usual seeds in turn, and 79 of new ones. The old rule failed six times, five of them at seed 3, step 58. Each time the parcel had not been on the stick. The new rule never failed.
