# After a pause, two hubs never go back to a good link

**Found by** the script `service/good-link-never-used-again`, on release 0.4.0.

**How it shows.** After both were paused for 17 s, they stay `routed`, and one cannot hear the other whenever it tries the link. With another hub down, fresh reads are then provisional.

**Cause.** In `Routes`, each end times its own trials of 5 s, and drops routed messages during one. Trials that miss each other once always do.

A hub also held its own pause against whichever link was echoed last.

**Fix.** Three rules in `Routes`:

- After a pause of its own, or while no peer echoes it, a hub gives every link its full time again.
- A quick echo on a link that was just passed over brings it back at once.
- A greeting on such a link means that the other end is trying it, so this end joins in. It does so once a minute at most, or late greetings on a slow link would start trial after trial.

Letting each end choose its own way was rejected. Greetings would answer each other without end, and answers to pulls cannot be routed.

**Test.** `RoutesTest`, with a case for each rule. Seventy runs with pauses in the timed simulator never met the race, so only the script shows it whole.

**Cost.** A useless link can get one more trial of 5 s. This is not [the mute hub](mute-hub.md), since routes have no part in a unit's session.
