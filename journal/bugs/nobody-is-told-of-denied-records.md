# Nobody is told that an honest unit's records are denied

Status: open

**Found by** an independent test of grants.

**How it shows.** A dispatcher of 0.3 that may write only `decision` prints go and `Taken`, and the take is denied. A restored unit can append or override past its quota
until its first go. Only histories and other units' decisions on those keys show it.

**Cause.** A receipt says that a record is saved, not that it counts. Hubs work out `denied` only when they are asked, so `status` and the alerts have no figure.

**A way to fix it.** Have each hub count, for each unit, the new records that its present grant does not allow, and raise an alert on that.
