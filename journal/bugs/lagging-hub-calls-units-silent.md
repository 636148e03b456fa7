# A hub that lags for long lists working units as silent

Status: fixed

**Found by** reading `OverheardHeads`, after a lead that a lagging hub delays heartbeats. It was not seen on real processes.

**How it showed.** In virtual time, a hub that got one tick a second checked the heartbeats of 10,000 units over 90 s after they came. A unit is silent after 95 s, and its heartbeats are 30 s apart.

**Cause.** After putting them off for 17 s, the hub still checked only 64 for each tick. They came faster, and queued up to the limit of 32,768.

**Fix.** A heartbeat that has waited 35 s is checked at the next tick, however many there are.

**Cost.** Such a hub makes those checks about a minute sooner. It makes no more of them.

**Test.** `OverheardHeadsTest`, which fails without the fix.
