# A hub that is nearly cut off accepts nothing

Status: open

**Found by** the script `service/nearly-cut-off-hub-accepts-nothing`, on release 0.4.0.

**How it shows.** With 8 kbit/s to its peers, a hub accepted no record from local units for a minute. With no link at all, it accepts them.

**Cause.** `Admission.tick` counts linked peers however little their links carry, and `IntakeControl` holds every unit back until the queued pushes have left.

**Test.** None in the repository.
