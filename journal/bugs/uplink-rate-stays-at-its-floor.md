# After a cut heals, a hub may go on sending at a kilobyte a second

Status: fixed

**Found by** running `muster demo` again and again on a very busy machine, with a load average of 75 to 250 on 32 cores.

**How it showed.** Hub h19 is cut off and healed, and is still `provisional` 60 s later, so the demo exits with 1. That was 3 of 25 runs at 9f6517de.
It took its uplink for 1,000 to 1,199 bytes a second, and its messages had 126 to 227 s to wait. No answer was wrong.

**Cause.** A private build logged each round of `UplinkRate`, with the demo held to three cores. In the one run of eight that failed, `UplinkLoss` had twice found the link full.
A cut goes to what arrived, and a quiet hub had sent next to nothing. The rate then may not grow until a spell of ten packets has shown that the loss is over.
At the floor, acknowledgments take half the rate, and ten packets take half a minute. All 233 rounds at that rate had growth held.

**Wrong guess.** That a queue measured across the cut made the cut, and that rounds were slow at that rate. They took 0.1 to 0.8 s, since bare acknowledgments are timed too.

**Fix.** Growth is held only for a second after a packet was lost. A wrong cut still happens, and now mends itself.

| Seconds until the queue is gone, after 600 random series of up to four faults | Worst before | Worst after |
|---|---|---|
| Round trip of 2 ms | 60.5 | 16 |
| 80 ms | Over 120 | 9 |
| 600 ms | 47 | 22.5 |

Ending a spell by time was the other way. It was not built, since a spell of one or two packets could never find a thin link full.

**Not established.** Why a starved hub sees lasting loss on loopback. Packets inside TLS that datagrams overtake would count as lost.

**Test.** `RecoveryTest`. Four of its six cases fail without the fix. On three cores the demo then passed 13 runs of 13, four of them two at a time.
That alone is weak evidence, since only one in eight had failed.
