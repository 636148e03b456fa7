# J38: a near link stalls for 2 s when UDP stops, and a hub that answers from another address stays in TLS

Status: fixed

Recorded in [transport-and-the-rfcs.md](../transport-and-the-rfcs.md). Both were judged by reading, and cost only time.

**The 2 s** are no bug. They are what tells blocked UDP from a peer that has paused. With less, every pause of 400 ms moved a link into TCP for over a
second, which `PathTest.aNearPeerThatPausesIsNotMovedIntoTheConnection` forbids. The link then falls back by itself, as promised.

**Another address.** The unit's socket drops such answers, so no probe succeeded, and the link stayed in its TLS connection, which collapses at 1% loss.
A socket that took packets from anywhere would not help behind address translation, which drops them too. I first wrote that Java cannot choose a
source address. It can, by binding a socket to it.

**Fix.** The TLS connection shows which address the caller used. If the route back would give another, the hub binds one more socket to that address,
on the same port. Binding one for every address at the start would miss those that come later. Both sockets need `SO_REUSEADDR` only during the
bind, so it is turned off again, and no other program can join the port.

**Test.** `UnitLineTest.aHubOnEveryAddressAnswersFromTheOneThatTheUnitUsed`, which never moves to UDP without the fix.
