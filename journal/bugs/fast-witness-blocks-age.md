# One hub's fast clock makes new reports fail `@age`

**Found by** a tester's reading of the code, and then shown on three hubs of 0.4.0, of which one ran a day fast.

**How it showed.** At the other two hubs, 2 of 8 decisions on a new report were a no-go under `@age<=6h`. A lying hub could do the same on purpose.

**Cause.** The present is [the latest time that any witness gives](slow-site-clock-passes-age.md), and a hub chose its witnesses with no look at their clocks.

**Fix.** For a challenged read, `FastClocks` leaves out inventories that are over 30 s ahead of the median clock of the hubs in reach, if the others are enough.

| Way | Verdict |
|---|---|
| Pass over the `b` latest witnesses | With three hubs a proof has two witnesses. One right and one fast look just like one slow and one right, so the old wrong go would return. It also changes a signed rule |
| Trust the dispatcher's clock if one witness agrees | That is the slow site again |
| **The hub chooses (chosen)** | It hears every clock, and could always choose its witnesses |

**Test.** `FastWitnessTest`.

**Cost.** If the fast hub turns out to be needed, the read waits 2 s first, and the no-go stays: nothing in that proof says which clock is right.
If the dispatcher and most hubs are slow alike, the right clocks are the ones left out.
