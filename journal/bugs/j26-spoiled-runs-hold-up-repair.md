# J26: a liar keeps hubs provisional for 10 to 20 s after it stops

Status: fixed

Found by the [independent check](../independent-check.md), whose guess at the cause was right.

**How it showed.** In the timed simulator, one of seven hubs corrupts what it sends for 20 s. Reads that were due a
second after it stopped took 21 s.

**Cause.** Runs beyond a gap wait unchecked, and what waits is not pulled. Each spoiled one was found out only when
the log reached it, and then cost a pull of its own.

**Fix.** Once one fails, the others of its log are pulled as well. They are kept, in case they are good.

| Slowest read, just after the lie | Corrupt records, two seeds | Eight hubs with 1% loss |
|---|---|---|
| Before | 21 s, 21 s | 20 s |
| Drop the others | 2.1 s, 2.5 s | 19 s |
| Keep them, and pull too | 5 s, 5 s | 13 s |

Dropping also threw away good runs that their origin did not yet list, so that nobody could pull them. What remains
in the last column is for units that reach only the former liar: it had backed off its own pushes, since none had arrived.

**Test.** `IntakeTest.onceAnEarlyRunProvesSpoiledTheOthersArePulledToo`, seen to fail without the fix.
