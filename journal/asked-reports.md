# A fresh read asks for reports

## The problem

On a quiet cluster a fresh read waited for two idle rounds of inventories: 2.8 s. On a busy one, each hub got 1,100 reports a second, so that its one fresh read
of that second would not wait long. [Asking had been ruled out](fresh-reads.md) as a round of messages. But it is no vote: peers decide nothing, and one that
ignores it costs only time.

## The design

The read's hub signs an inventory, and sends each peer a few bytes. The clock in that packet dates the answer, so the hub's own report goes along only over a route, or for
a challenge. That clock counts milliseconds, so the request leaves in the next one. The peer makes an inventory, and reports it to the asker alone.

- **One budget for all askers.** A budget for each peer would make a heavily read hub wait while the rest go unused. All who wait are answered together, once the debt
  is paid, so a liar that asks without end costs others at most one old round. Inventories are at least 8 ms apart.
- **Requests are never dropped on their way,** so a peer with eight unanswered gets no more, and neither does one whose way the rounds already fill.
- **Rounds remain,** for repair and for plain reads, with a quarter of their old budget and at most 250 ms apart. They keep their old pace until the roster is at 0.4.

## Measurements

The timed simulator, 60 hubs, one seed. "Ready" is from the question to the reply, after the first 6 s, and includes the wait for the reader's own record. Pairs are p50/p99 in ms.

| | Idle | Ready | Report-to-proof | Control MB |
|---|---|---|---|---|
| 1,000 records a second, before | 2,731 | 177/256 | 180/253 | 310 |
| Asking, and slower rounds | 126 | 130/212 | 166/217 | 150 |
| Peak, before | 2,871 | 223/396 | 253/434 | 829 |
| Asking alone | 110 | 195/398 | 248/466 | 827 |
| Asking, and slower rounds | 111 | 196/392 | 248/434 | 514 |

So asking gives the time, and slower rounds the bytes, at no cost that these runs show. The round trip is 84 ms. At peak the tail did not move, and I take it to be the wait for
records. I also expected smaller proofs, since witnesses now sign at nearly one moment. They went from 265 to 262 kB.

On five real hubs on loopback, on a busy machine, `decide` at a running unit took 118 to 163 ms, with a median of 130, after a first of 1.1 s. As a command, with no
class archive, it took 3.2 s and 3.8 s of CPU, so that is now the JVM's start.

## What failed

At first I slowed the rounds of every cluster fourfold. Small ones gain nothing by that, and three scripted tests failed. One counts on a number of messages, and one on a liar's
pace. The third, `hubsWhoseEnrolmentIsUndoneAreToldAndTheirRecordsFetched`, passes only if a retired hub pulls the roster before the hand-over ends. Real hubs go on calling
it, and the scripted cluster does not. All three are unchanged.
