# After a short cut, a hub with a busy uplink stops saving

Status: fixed

**Found by** a tester, with the script `short-cut-stops-saving-on-full-uplink`. Release 0.4.0 has it too.

**How it shows.** One of three hubs has an uplink of 2 Mbit/s, which carries about 185 records of 1 kB a second. A unit can use only that hub, and keeps writing.
After the hub is cut off for 5 s, it accepts thousands of records and gives fresh proofs, but saves none. Its uplink stays full, and its peers' counts stand still.

| Records a second | On real processes |
|---|---|
| 250 | Nothing was saved in the 45 to 53 s watched, in 4 of 4 runs. Under 500 were saved in the 60 s after the writing stopped |
| 150, which is no overload | Saving resumed 25 s after the writing stopped, in one run |
| 80 | Saving stopped for about 16 s |

It does not show without the cut. In one run where the unit could move to another hub, it did so, and saving went on.

**Cause.** `Admission` takes the unit's new records as live, and pushes them beyond the peers' gap, where they save nothing.
`isBehindGap` knows only the hub's own gap, so the limit of 1 MiB never applies. These pushes keep the send wait at about 200 ms.
`BacklogPush` sends the gap's records only when `IntakeControl` sees a wait under 50 ms, and pulls get only what is left.
[A quiet unit starves](quiet-unit-starves-behind-busy-one.md) at the same check.

Traces in virtual time showed three more causes.

- What `BacklogPush` sent during the cut was lost, though the links lasted. That counted as a stall, after which it sent in bulk for 60 s, which gets only what is left too.
- If one peer had the records and a save needed more, the others had to pull them, and got no room.
- The hub asked for receipts only for records far ahead of a long backlog, so the unit heard of no save until the peers had it all.

**Fix.** On a full uplink, a new run of a log that is being released gives its room to the log's oldest unsent records. A release begins again when no peer has been answering.
If new records have left no room for 5 s, what a save needs is pushed, and not left to bulk or pulls. A hub whose asks go unanswered also asks for as much as its peers list.
[Sharing a full uplink](../sharing-a-full-uplink.md) has the options and the figures.

**Cost.** While a hub sends such a backlog on a full uplink, it takes its busy units' new records more slowly.

**Test.** `FullUplinkTest.soItDoesAfterAShortCut` and the two tests after it, in virtual time. Without the fix, their scenarios save nothing in the seconds that they count.
