# A unit that redials starts its photo again at another hub

Status: fixed

**Found by** the script `redialling-modem-restarts-photo`.

**How it shows.** A unit's modem of 1 Mbit/s hung up every 15 s, and a photo of 3 MB needs 25 s of it. No hub failed. The unit sent two and a half times the photo, its start to one hub after another, and it was not saved. With `--via` and one hub, the same cuts cost little.

**Cause.** Only the hub that took the start of a file can resume it. After a break, `Failover.failed` asks that hub first if a large record was under way, but it knows nothing of the `Uploader`'s files. So the unit dials the next hub, and meets its draft again only after a round of all of them.

**Fix.** The `Uploader` tells the unit how many bytes its hub has taken. After a break the unit dials the hub that has the most, and moves back to it if another answers first. A hub may say anything, so the unit returns only three times with nothing gained.

**The same kind.** A unit sent 256 KiB ahead at any rate, in parts of 16 KiB, and sent them again after 15 s with no progress. The window now starts at 8 KiB and follows the rate, with eight parts in it.

| A photo of 100 kB in the timed simulator, in seconds | 4 kbit/s | 8 | 16 | 64 | 2,000 |
|---|---|---|---|---|---|
| What the link needs | 200 | 100 | 50 | 12.5 | 0.4 |
| Before | 707 | 249 | 164 | 14.1 | 0.64 |
| After | 439 | 241 | 61 | 15.6 | 0.64 |

I did not trace why 8 kbit/s gained so little. It is the least rate at which the transport sends.

**Cost.** A unit's first file takes about four more round trips to fill a wide link.

**Test.** `BreakingLinksTest.aUnitGoesOnWithItsPhoto` and `aUnitSendsItsPhotoOnlyOnceOnATrickle`.
