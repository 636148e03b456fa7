# Datagrams between distant hubs

## The problem

Over TCP, 54 real hubs at peak had a report-to-proof of 2.2 s at p50 and 13.5 s at p99
([broadcast.md](broadcast.md)). The profiles named three causes that no tuning of ours could reach:

- BBR paces each of a hub's 59 connections by what that one has lately carried. A bundle is a burst, so it
  waited in the kernel while the uplink stood idle.
- A lost packet holds up every later bundle on its connection. At 1% loss and 200 packets a second, that
  is a fifth of the time on every link.
- Bare acknowledgments were a large share of all packets, and on these machines a packet costs about 37 µs
  of the virtual network's CPU.

## Options

| Option | Verdict |
|---|---|
| QUIC, from Netty | Not built. It has the same congestion controller for each connection, and had been measured at seven times the CPU of TLS on TCP. So no library's congestion control served, and ours is 100 lines |
| TLS over a reliable stream of our own | Not built. It needs no cipher code, but a stream keeps the blocking that we wanted rid of |
| Datagrams with parity and no resending; pulls mend the rest | Not built. Every proof at a hub waits for a missing bundle, and a pull takes three round trips to be sure that it is needed |
| Datagrams, resent on a reported gap, with parity on everything | Built and raced. It costs bytes, and did not shorten the tail |
| **The same, with parity only on the way to a relay** | Kept |

The keys come from the TLS connection that the two hubs have anyway, so the lane has no handshake, and no
identity of its own. The connection stays as the way round a firewall that blocks UDP.

## Why resending beat parity

We expected error correction to be the point of the exercise. But a proof has slack. A witness must sync a
bundle, wait for its next inventory and send that, which takes about 70 ms longer than the bundle takes to
reach the prover. A resent packet is about 105 ms late. So one loss costs a proof some 35 ms, and only
two in a row matter. Those come in two ways, and each has a cheap cure:

- The resent packet is lost too. So it is sent twice, for 1% more bytes.
- A bundle is lost on its way to a relay, and again after it. So that first hop has parity. It carries a
  small share of the bytes.

The race is in [broadcast.md](broadcast.md). The busiest paths have [since been given parity](mending-losses.md).

## What failed

- **Taking any gap for a loss.** With 10 ms of reordering in the test rig, over a fifth of the packets
  counted as lost, the window closed, and bundles went stale. A circuit now waits for a packet, for up to
  half a round trip, once it has been proved wrong.
- **A generous first window.** We began with 96 KiB for each peer, since small windows were what had hurt
  with BBR. On `thin-links.json` all the peers' windows together are many times what the uplink and its queue hold.
- **Making the whole uplink start slowly instead** (b9fadee, reverted). It made things worse: all hubs
  then showed the same room, so those with wide links handed their load to the thin ones.

Twenty hubs on emulated thin links, the first 45 s from cold, one run each on a crowded machine. With
about 90 reads the p99 is the worst one:

| | Report-to-proof p50/p99, ms | Acknowledgment | Wire bytes |
|---|---|---|---|
| TCP | 1,402/2,815 | 1,134/2,572 | 1.52 |
| Datagrams, a first window of 96 KiB | 1,251/4,796 | 957/3,155 | 1.65 |
| The same, with the uplink starting slowly | 1,461/9,127 | 1,084/5,116 | 1.67 |
| That, with parity on every bundle | 1,814/8,052 | 1,149/4,295 | 2.11 |
| A first window of 24 KiB, which opens by use | 1,125/2,801 | 853/2,062 | 1.71 |

It is now 40 KiB, so that the largest relayed bundle leaves whole with its parity.

## Near hubs keep to TCP

On a loopback or a LAN, TCP moves 64 KB in a system call and mends a loss in a millisecond. So a circuit is used
only after three slow answers to probes. Probes go out only while there are records to send, because
four a second to each of 59 peers would have been an idle hub's whole budget.

## Found by reading it again

- **Compression undid the bounds on queues.** They are checked once for each read of a socket, and a frame of
  zeros expands over ten thousand times. A frame may now expand 32 times at most. Sending the rest uncompressed would
  have cost most where zstd gains most, so the sender pads them with a frame that zstd skips.
- **Only whole messages were signs of a unit's life,** so the hub would have closed a link on which one record took
  over 100 s. Any genuine packet now counts. No run showed this, since the unit
  [gave up sooner](unit-failover.md#what-these-figures-missed).

## Left undone

- Nothing paces a hub's datagrams as a whole. The uplink's size is judged from delay, so a router with a very
  short queue shows only as loss, and each circuit backs off by itself at 20%.
- One system call for each packet. The thread takes a quarter of a core at peak, and
  [batching them would not help](cpu-at-peak.md#what-did-not-pay).
