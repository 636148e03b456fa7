# A short outage during a rotation forks a unit's log

Status: fixed

**Found by** a review of 0.5.0, with the script `short-outage-in-rotation-forks-unit`.

**How it showed.** The authority's key was rotated while a unit's link was out for 15 s. From then on, each road that the unit had reported before was contested by its own newer report.

**Cause, fix and cost.** Those of [the same outage during a sealing](short-outage-in-sealing-leaks-record.md). The unit sealed its queued record again, and its old link then delivered the first one as another branch.

**Test.** `LeavingModelTest`, in the rounds that drop a reader.
