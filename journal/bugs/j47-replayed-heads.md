# A liar keeps a dead unit off the list of silent units

Status: fixed

**Found by** the notes on [what a liar can cost](../what-a-liar-can-cost.md).

**How it showed.** Two old heads, passed on in turn every 30 s, kept the unit alive for as long as the test ran.

**Cause.** Any signed head other than the last counted as news.

**Fix.** A head that a peer passes on counts if it is later than the last, by size and then by time. One that is earlier
counts only if the unit has been quiet for 35 s, and only [until heads are seen to come round again](clock-resets-make-unit-silent.md) (`Replays`).

| Option | Why not |
|---|---|
| Believe only later heads | An idle unit whose clock is set back would be listed as silent |
| Compare the head's time with the hub's | The list would rest on the unit's clock |
| Remember the heads that were seen | An idle unit makes 2,880 a day, so a liar outlasts any bound |

**What is left.** A liar's stock of heads now runs out, after about five passes. No hub can tell a head that was held back from a new one.

**Tests.** `SilenceTest.aLiarCannotKeepADeadUnitOffTheListByReplayingItsHeads` and `anIdleUnitWhoseClockIsSetBackIsNotSilent`.
