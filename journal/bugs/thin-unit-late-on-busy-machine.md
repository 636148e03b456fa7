# A unit on a thin link saved too slowly

Status: fixed

**Found by** the script `thin-unit-drowns-in-dials`, in two runs on a busy machine: one of 0.4, and one of the [new rules](../when-a-unit-leaves.md).

**How it showed.** Only 96 of 120 records were saved in 200 s, at 9.6 kbit/s.

**Cause.** Neither failed run was traced, but a real run that passed and a simulated one showed the same thing. The transport acknowledged 32 kB over 40 s before the hub could answer the first batch of 8 kB,
presumably since one packet of it was lost again and again. The unit took the batch for delivered, blamed the hub, and moved. The old link's queue then competed with the new one.
[Two earlier causes](thin-link-filled-by-probes-and-quotes.md) were fixed before.

**Fix.** Once a batch has taken over a second, the unit queues no more than a window that is unanswered, and a hub owes its answer only when all that has been acknowledged. A unit that leaves such a link closes it.

**Result.** Over twelve simulated seeds, the median record's wait went from 150 s to 66 s, and the hellos from 9 to 1. The script then passed twice in two runs.

**Cost.** On such a link, a hub that discards records is found only after a window has crossed it.

**Test.** `SendWindowTest.onAThinLinkNoAnswerIsOwedWhileLaterBytesMayHaveOvertakenALostPacket`.
