# A hub on a flapping link stores nothing for several contacts in a row

Status: fixed

A lead from an independent test of links, reproduced in the timed simulator.

**How it showed.** A hub that was catching up had 4 s of contact in every 12, at 512 kbit/s. It stored nothing for over 30 s at a time, and 450 kB in 100 s.

**Cause.** Three things.

- During an outage that its links outlived, it gave its pulls up and asked the silent donors again. The next contact was spent on copies.
- An outage counted as part of an answer's time, so the hub grew patient for tens of seconds.
- When a link ended, the parts of answers went with it. The hub did not notice if the link was soon back, and it asked for as much again.

**Fix.** A donor that is not answering is not asked. The clock of waits stands still while no donor answers. A pull ends with the link that it was sent on, and
the window loses half of that pull's size, so that answers come to fit a contact.

**Wrong turn.** The first version began each wait afresh after an outage. A pull that had been lost then never ran out, and one run stored nothing for 50 s.

| Seconds of contact needed for 32 s worth of records | Before | After |
|---|---|---|
| 3 s up and 5 down, 512 kbit/s | 57 | 51 |
| 4 up and 8 down, 512 kbit/s | 66 | 59 |
| 10 up and 10 down, 512 kbit/s | 59 | 48 |
| 2 up and 2 down, 512 kbit/s | 56 | 59 |

So the whole catch-up gains little, and records come steadily. The first two or three contacts may still store nothing, since the first answers are of about 100 kB.

**Test.** `DamagedLinksTest.aHubOnAFlappingLinkCatchesUpInEachContactAfterTheFirstThree`. All three cases fail without the fix. It was first written for
all contacts after the second, which one case missed with the fix too. It was not run on real hubs.
