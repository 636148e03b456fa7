# Several liars can spend an honest hub's share of the processor

Status: fixed

**Found by** the notes on [what a liar can cost](../what-a-liar-can-cost.md).

**Cause.** What a hub passes on has 15% of the protocol's thread, and each pair of relay and origin had 8%, whatever `b`
was. Two liars behind one honest relay spent its share, and its honest bundles were turned away and had to be pulled.

**First fix, for up to three liars.** A pair has `15 / (b + 1)` percent, rounded up, and at least 4. It cannot have much less, since a busy honest pair uses 2.

**Fix, for any number.** The lower half of each hub's share is a reserve. A pair may draw on it only at `15 / (b + 1)` percent, so `b` liars
together take less than it gains. With no attack an honest pair still has its 4%.

**Cost.** While seven or more liars all press on one relay, its busiest honest pair may be held under 2%, and the rest of its bundles are pulled.

**What no share can cover.** Decrypting and decoding must come before a message has a price. They run on other threads, as head checks do,
and anyone who can fill a hub's link can do as much harm without a key. That costs time, and no answer.

**Test.** `PeerSharesTest`, with 1 to 19 liars as origins and as relays. It replaces the case of four that was expected to fail, and the honest pair
now does work, where it was only asked whether it could.
