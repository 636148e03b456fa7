# One mirror stopped the saves of a hub with a thin uplink

Status: fixed

**Found by** a trial of [the fix for long confirmations](../ending-long-confirmations.md), on real processes. 0.5.0 has it too.

**How it showed.** A hub has an uplink of 128 kbit/s, and one unit asks it for a mirror of 8,000 keys. A small note at that hub then waited over 170 s, where it takes 0.3 s.

**Cause.** The request for confirmations lists every key, and had 150 kB. The hub sent it again to each peer every 4 s, whether or not the last copy had left, in a class that goes before new records. By a relay it even went with the inventories.

**Options.**

| Option | Why not |
|---|---|
| Renew a request by its id | A peer cannot tell a request that was lost from one that is still on its way, so the copies would need a pace anyway. And 0.5.0 does not know such a message |
| Ask the transport whether the copy has left | The protocol has no word of that, and a relay's queue would not show |
| Only lower its class | Records would pass, but the copies would still pile up before photos and later mirrors |

**Fix.** A mirror's request goes behind new records, also by a relay. `RequestPace` keeps the further copies of any large request to half of the measured uplink. Decisions have their own pace, so they do not wait for a mirror's. The script's notes now waited 0.3 to 2.5 s, with one mirror or five, and the first mirror ended after about 35 s. That was one run of each.

**Cost.** At 256 kbit/s and under steady writes, a mirror took 29 to 36 s, where it took 14 to 19. On a thin link a peer may hear of a request less often than each 10 s, and drop it half done. It goes on from there at the next copy, but keeps only the last one that it dropped. Several costly mirrors at one thin hub were not tried.

**Test.** `ConfirmingTest.copiesOfAMirrorsRequestLeaveRoomOnAThinUplinkAndWaitForRecords`.
