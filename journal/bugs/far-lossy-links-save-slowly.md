# Hubs that are all 4 s apart, on lossy links, save far too slowly

Status: fixed

Found in the timed simulator, while the bugs of links were being fixed.

**How it showed.** Five hubs with 2 Mbit/s, 2% loss and round trips of 4 s between all of them were given ten
records of 1 kB a second for 100 s. Thirty seconds after the end, 47 of 1,048 were saved.

**Cause.** The first guess was the pacer, which starts at 9 kB a second on so long a path. It was only the
trigger. A relay whose rate is still that low drops what it cannot pass on, and counts on the origin to find
another way. But the origin forgot a hand-over after 4 s, which is before any confirmation could come. That left
gaps at most hubs, in records that nobody could pull, since the origin lists only what has reached a peer. The runs
beyond each gap expired after 20 s. So everything had to come again as a backlog, at 4 kB a second, which was less
than the unit wrote.

A backlog stayed at that least rate for a reason of its own. Any queue over 25 ms cut it, and it then grew by 2.5% in
each round, which here takes 8 s.

**Fix.** All three times now grow with the round trip. A hand-over is watched for four more round trips, and a run
waits beyond a gap for 25 more. A queue cuts the intake only if it is over a twentieth of a round.

| Change, added in turn | Seed 1: saved | Seeds 2 to 4: median acknowledgment | A backlog of 8,000 records |
|---|---|---|---|
| None | 47 of 1,048 | Not run | Not run |
| Runs wait longer | 47 | 37 to 51 s | Not run |
| Hand-overs are watched longer | All, in 23 s at the median | 13 to 21 s | 2,565 saved after 600 s |
| The intake's queue | Not run | Not run | All in 298 s |

**Test.** `DamagedLinksTest.hubsThatAreAllFarApartOnLossyLinksKeepUp` and `aBacklogCrossesHubsThatAreAllFarApart`, and
`IntakeTest.onALongPathAnEarlyRunWaitsForMinutes`. Each was seen to fail without the fix. It has not been tried on real hubs.

**What is left.** Backlogs are slow on thin links. That one needs 32 s of the link, and takes 91 s at a round trip of
0.6 s. At 256 kbit/s one of 1 MB takes 164 to 212 s.
