# An idle unit whose clock is reset five times is listed as silent

Status: fixed

**Found by** the independent test of the operator's tools, as a lead from the code.

**How it showed.** A device with no battery for its clock goes back in time at every boot. After the fifth, hubs other than its own listed it as silent while it ran.

**Cause.** [The guard against replayed heads](j47-replayed-heads.md) believed four steps back, until the unit wrote a record.

**Fix.** A live unit's heads are all new, and a liar's come round again. From a unit's first step back, `Replays` keeps a random sample of 32 of its heads' times.
Steps back are free until three of the passes between them have repeated a sampled time. A liar does not know the sample, so each head that it uses again may be the one that counts.

| Option | Why not |
|---|---|
| Earn a step back with time, or with later heads | A liar with a day's heads earns them faster than it spends them |
| The unit never signs an earlier time | It needs a write for each heartbeat, and a clock that was once far ahead would stay in its heads |

**Test.** `SilenceTest.anIdleUnitWhoseClockIsResetAgainAndAgainIsNotSilent`, which failed without the fix. The test of the liar is unchanged.
