# Several liars can spend an honest hub's share of the processor

Status: open

**Found by** the notes on [what a liar can cost](../what-a-liar-can-cost.md).

**Cause.** What a hub passes on has 15% of the protocol's thread, and each pair of relay and origin had 8%, whatever `b`
was. Two liars behind one honest relay spent its share, and its honest bundles were turned away and had to be pulled.

**Fixed for up to three liars.** A pair now has `15 / (b + 1)` percent, rounded up, and at least 4.

**Why the rest stays.** At peak an honest sender used up to 24% of a share of 8, so a pair cannot have much less than 4.
Larger shares for relays would let the liars take the whole thread. Decrypting and decoding must come before a message has a
price. They run on other threads, as head checks do, and anyone who can fill a hub's link can do as much harm without a key.
All of this costs time, and no answer.

**Tests.** `PeerSharesTest.liarsCannotSpendTheShareOfTheHonestHubThatRelaysForThem`, and `norCanFour`, expected to fail.
