# A hub with a thin downlink cannot fetch a saved photo

Status: open

**Found by** the script `hub-with-a-thin-downlink-gives-no-saved-photo`.

**How it shows.** All seven hubs were up, and one had a steady downlink of 64 kbit/s. It lacked one column of a photo of 260 kB, which is 16 s of that link. Each fetch there ran for a minute and ended with 503, "Fewer than 2 hubs gave their shares". At 512 kbit/s it worked.

**Cause.** `StripeSupply.Gathering.hedge` takes a slow answer for a slow peer, and turns to a further one every 1.5 s. Here the slow part is the hub's own link, which six answers then divide. All of them miss the fixed 60 s of `ShareContext.BULK_MILLIS`, and are dropped on arrival.

**Test.** `ThinShareLinksTest.aPhotoIsFetchedThroughAThinDownlink` is expected to fail.
