# A test left its link unread

Status: fixed

**Found by** CI on a busy machine.

**How it showed.** `UnitLineTest.aPathThatStartsToDropLargeDatagramsGoesOnWithSmallerOnes` waited a minute for a unit's message. With 24 copies at once, two or three took over 35 s, where most took 4.

**Cause.** The test waited at the hub before it read the unit's link. A link holds eight arrivals for its reader, and notes of progress are among them. A slow exchange filled that queue, so the link took no more packets,
and with them no acknowledgments. A trace showed packets that had waited 14 s on loopback. A real unit reads on a thread of its own, and cannot get there.

**Wrong guess.** That the pacer's new rules had cut the rate. The tail was there with the earlier pacer too, and the stuck links had a rate of 2 MB/s or more.

**Fix.** The test reads on a thread of its own, with the same assertions. All of 72 copies then ended, within 20 s. Why a fifth of them still take 9 s or more is not traced.
