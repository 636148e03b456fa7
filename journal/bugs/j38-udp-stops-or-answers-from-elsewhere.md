# J38: a near link stalls for 2 s when UDP stops, and a hub that answers from another address stays in TLS

Status: not a bug

Recorded in [transport-and-the-rfcs.md](../transport-and-the-rfcs.md). Both were judged by reading, and cost only time.

**The 2 s** are what tells blocked UDP from a peer that has paused. With less, every pause of 400 ms moved a link into TCP for over a
second, which `PathTest.aNearPeerThatPausesIsNotMovedIntoTheConnection` forbids. The link then falls back by itself, as promised.

**Another address.** The unit's socket drops such answers, so no probe succeeds, and the link stays in its TLS connection. That is the
promised fall-back, as in `UnitLineTest.withDatagramsBlockedTheLinkStaysOnTls`. A socket that took packets from anywhere would not
help behind address translation, which drops them too. The hub would have to choose its source address, and Java's sockets cannot.
