# After a pause, two hubs never go back to a good link

Status: open

**Found by** the script `service/good-link-never-used-again`, on release 0.4.0.

**How it shows.** After both were paused for 17 s, they stay `routed`, and one cannot hear the other whenever it tries the link. With another hub down, fresh reads are then provisional.

**Cause.** In `Routes`, each end times its own trials of 5 s, and drops routed messages during one. Trials that miss each other once always do.

**Test.** None in the repository.
