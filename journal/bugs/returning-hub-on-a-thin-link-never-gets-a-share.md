# A hub that returns on a thin link never gets its shares

Status: fixed

**Found by** the script `returning-hub-on-a-thin-link-never-gets-a-share`.

**How it shows.** One of seven hubs was down while twelve photos were saved, and came back with a downlink of 64 kbit/s. That link then carried the bytes of nine shares, and the hub had none. The link stays full, which can keep fresh reads there `provisional`, and each photo has one keeper too few. At 512 kbit/s the shares came.

**Cause.** The `ShareSweep` of every peer offers the missing shares, and `ShareTaker` fetches up to eight from each peer together, whatever the link can carry. No column arrives within the fixed 60 s of `ShareContext.BULK_MILLIS`. Those that come later are dropped, and the offers begin again.

**Fix.** Offers wait at the hub, which takes as many at a time as its downlink has room for, in pieces. It turns to another hub that has offered the same share if the first is slow or gone, and keeps the pieces that it has. See [the design](../files-on-poor-links.md).

**A first try failed on real hubs,** though it passed in virtual time. It let a further share begin after a growing wait, and never stopped it. The real link gave shares only 3.5 of its 8 kB/s, so four were under way and none had ended after 1.2 MB. A trial now gives way if it slows the others.

**Test.** `ThinShareLinksTest.aReturningHubGetsAShareThroughAThinDownlink`, and `ShareLinkFaultsTest.aHubThatWasAwayGetsItsShares` on random links.
