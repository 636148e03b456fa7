# After a short outage, old copies of packets fill a thin link

Status: fixed

**Found** while asking why the script of [brief-contact-stops-saving-for-good](brief-contact-stops-saving-for-good.md) gave no
verdict. Release 0.2 has the same queue.

**How it showed.** A hub with a backlog in flight was cut off for 4 s, and came back on 512 kbit/s. Its link carried 67 kB/s for
20 s while its pacer allowed as little as 3.6 kB/s. Peers heard no inventory for up to 15 s, and then passed the link over as useless.

**Cause.** After 2 s of silence a circuit sends inside its TLS connection. Up to 1 MiB for each peer waited there, in Netty's
buffer, from which nothing can be taken back. Once the link healed the circuit went back to datagrams and sent everything again.
TCP delivered the old copies all the same, at the full speed of the link, and the pacer saw a queue and gave way to them.

**Wrong guess.** That the pacer was slow to forget the fast link. It had cut its rate within 2 s.

**Fix.** Packets wait in a `TunnelQueue` until the socket has room, and are dropped after a second. A unit's link had the same
queue, and now has the same class. Dropping whatever finds no room was the other way; it was not tried, since an ordinary burst
is larger than the 64 KiB that the socket holds.

| Bytes that TCP carried in the 25 s after a cut of 5 s, of 1,600,000 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 757,731 | 1,145,259 | 1,005,629 |
| After | 230,791 | 257,196 | 215,524 |

Five real hubs, old and new side by side. What is left had reached the sockets. The unit's side was not measured.

**Test.** `TunnelQueueTest.whatWaitedThroughAnOutageNeitherGoesOutNorKeepsOutWhatFollows`, seen to fail with no limit on the wait.
