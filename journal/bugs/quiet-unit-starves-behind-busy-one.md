# After a hub's pause, a quiet unit's record waits behind a busy unit's

Status: fixed

**Found by** a tester, with the script `quiet-unit-starves-behind-busy-one`. It was not run on 0.4.0.

**How it shows.** One of three hubs has an uplink of 100 kB/s. Two units can use only that hub, and the busy one fills the uplink.
After the hub pauses for 3 s, the quiet unit's one record stays unsaved for 20 s to over 30 s, while the busy unit's are saved at the link's full rate. The busiest units should slow first.

On real processes the script showed it in 2 of 2 runs, and so did 2 of 3 looser runs. With no pause, 8 of 8 records were saved within about 3 s.

**Cause.** The pause takes a held record past the 2 s of `HeldUnits.isOverdue`, so `Admission` accepts it and does not push it.
`BacklogPush` then sends it only when `IntakeControl` sees a send wait under 50 ms. The busy unit's records count as live, and keep that wait at about 200 ms.
The same check [stops saving after a short cut](short-cut-stops-saving-on-full-uplink.md).

**Fix.** What a hub has accepted and still has to push takes turns on its uplink with the units, and may have as much of it as the busiest one. The shortest log goes first.
[Sharing a full uplink](../sharing-a-full-uplink.md) has the other options.

**Cost.** A busy unit on a full uplink may have only half of it until that backlog is out.

**Test.** `FullUplinkTest.soItIsAfterTheHubPauses` and `andAfterACutThatLostItsPush`, in virtual time. The record was saved after 79 s and 68 s, and now is after 7 s and 10 s at most.
