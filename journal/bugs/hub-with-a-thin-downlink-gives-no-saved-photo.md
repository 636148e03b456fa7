# A hub with a thin downlink cannot fetch a saved photo

Status: fixed

**Found by** the script `hub-with-a-thin-downlink-gives-no-saved-photo`.

**How it shows.** All seven hubs were up, and one had a steady downlink of 64 kbit/s. It lacked one column of a photo of 260 kB, which is 16 s of that link. Each fetch there ran for a minute and ended with 503, "Fewer than 2 hubs gave their shares". At 512 kbit/s it worked.

**Cause.** `StripeSupply.Gathering.hedge` takes a slow answer for a slow peer, and turns to a further one every 1.5 s. Here the slow part is the hub's own link, which six answers then divide. All of them miss the fixed 60 s of `ShareContext.BULK_MILLIS`, and are dropped on arrival.

**Fix.** Columns come in pieces, so their progress shows. A further hub goes on past its first piece only if it will end sooner than one that is being read. See [the design](../files-on-poor-links.md).

**Cost.** The first column from a hub takes up to three round trips, where it took one. With several silent hubs a read waits longer, since each further rival waits twice as long.

**Test.** `ThinShareLinksTest.aPhotoIsFetchedThroughAThinDownlink`, and `ShareLinkFaultsTest.aFileIsFetched` on random links.
