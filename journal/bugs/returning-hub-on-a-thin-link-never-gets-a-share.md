# A hub that returns on a thin link never gets its shares

Status: open

**Found by** the script `returning-hub-on-a-thin-link-never-gets-a-share`.

**How it shows.** One of seven hubs was down while twelve photos were saved, and came back with a downlink of 64 kbit/s. That link then carried the bytes of nine shares, and the hub had none. The link stays full, which can keep fresh reads there `provisional`, and each photo has one keeper too few. At 512 kbit/s the shares came.

**Cause.** The `ShareSweep` of every peer offers the missing shares, and `ShareTaker` fetches up to eight from each peer together, whatever the link can carry. No column arrives within the fixed 60 s of `ShareContext.BULK_MILLIS`. Those that come later are dropped, and the offers begin again.

**Test.** `ThinShareLinksTest.aReturningHubGetsAShareThroughAThinDownlink` is expected to fail.
