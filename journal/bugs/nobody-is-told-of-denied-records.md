# Nobody is told that an honest unit's records are denied

Status: fixed

**Found by** an independent test of grants.

**How it showed.** A dispatcher of 0.3 that might write only `decision` printed go and `Taken`, and the take was denied, so the same stock gave a second go. A restored unit could append or
override past its quota until its first go. Only histories and other units' decisions on those keys showed it.

**Cause.** A receipt says that a record is saved, not that it counts. Hubs worked out `denied` only when they were asked, so writers, `status` and the alerts had no figure.

**Fix.** Each hub counts denied records, and tells their unit and the operators. A denied take is a doubt, and a limited dispatcher of 0.3 gets no go with a take.
[The design](../telling-of-denied-records.md) has the options, and what a unit of 0.3 still cannot be told.

**Test.** `GrantCommandsTest`, `DenialTallyTwinTest`, the last cases of `transcripts/grants.txt`, and `launch/upgrade/level.test.mjs` with the real 0.3.
The scripts `privacy/old-dispatcher-takes-denied-stock` and `sums/dry-run-says-go-outside-grant` are now right too.
