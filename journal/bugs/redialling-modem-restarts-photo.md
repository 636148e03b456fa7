# A unit that redials starts its photo again at another hub

Status: open

**Found by** the script `redialling-modem-restarts-photo`.

**How it shows.** A unit's modem of 1 Mbit/s hung up every 15 s, and a photo of 3 MB needs 25 s of it. No hub failed. The unit sent two and a half times the photo, its start to one hub after another, and it was not saved. With `--via` and one hub, the same cuts cost little.

**Cause.** Only the hub that took the start of a file can resume it. After a break, `Failover.failed` asks that hub first if a large record was under way, but it knows nothing of the `Uploader`'s files. So the unit dials the next hub, and meets its draft again only after a round of all of them.

**Test.** `BreakingLinksTest.aUnitGoesOnWithItsPhoto` is expected to fail. Its cuts last 105 s, since a shorter one does not end a simulated connection. With one hub in reach, the same run saves the photo.
