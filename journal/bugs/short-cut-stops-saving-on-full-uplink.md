# After a short cut, a hub with a busy uplink stops saving

Status: open

**Found by** a tester, with the script `short-cut-stops-saving-on-full-uplink`. Release 0.4.0 has it too.

**How it shows.** One of three hubs has an uplink of 2 Mbit/s, which carries about 185 records of 1 kB a second. A unit can use only that hub, and keeps writing.
After the hub is cut off for 5 s, it accepts thousands of records and gives fresh proofs, but saves none. Its uplink stays full, and its peers' counts stand still.

| Records a second | On real processes |
|---|---|
| 250 | Nothing was saved in the 45 to 53 s watched, in 4 of 4 runs. Under 500 were saved in the 60 s after the writing stopped |
| 150, which is no overload | Saving resumed 25 s after the writing stopped, in one run |
| 80 | Saving stopped for about 16 s |

It does not show without the cut. In one run where the unit could move to another hub, it did so, and saving went on.

**Cause,** from reading the code. `Admission` takes the unit's new records as live, and pushes them beyond the peers' gap, where they save nothing.
`isBehindGap` knows only the hub's own gap, so the limit of 1 MiB never applies. These pushes keep the send wait at about 200 ms.
`BacklogPush` sends the gap's records only when `IntakeControl` sees a wait under 50 ms, and pulls get only what is left.
[A quiet unit starves](quiet-unit-starves-behind-busy-one.md) at the same check.

**Likely fix, untried.** Push nothing new of a log whose earlier records the peers lack. Give that room to the gap, so that saving resumes at the link's rate.

**Test.** `FullUplinkTest.soItDoesAfterAShortCut`, in virtual time, is expected to fail. At 150 records a second, none is saved from 10 to 45 s after the cut ends.
`aHubKeepsUpWithAUnitThatNearlyFillsItsUplink` leaves out the cut, and passes. In a simulated run with 80 s of writing, every record was saved in the end, the slowest after 207 s.
