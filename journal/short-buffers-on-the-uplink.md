# An uplink whose buffer is short

This design lost on real machines, and [was taken back](#why-it-was-taken-back). Its code is in 112ce7ab.

## The problem

At twice the peak, [sixty machines](past-the-limit-on-sixty-machines.md) lost 5.3% of their packets on links that lose 1%. The median hub paced at 40.6 MB/s, and its link carried 37.5 with the tunnel's headers.
A bundle of twenty packets then nearly always waits for a resend, and 1.2 MB/s of records came twice.

The pacer had two signs of a full link, and such a link gives neither:

- A queue of 25 ms that stands for a whole round. Bursts fill a short buffer and overflow, and it drains in between.
- A loss of over a tenth. Less [may be damage](pacer-on-a-busy-machine.md#a-loss-that-was-learnt-too-low).

The rate also grows while four fifths of it are in use, and a thread that ran late made up for 200 ms in one burst.

## The design

`Overflow` takes a round for one if it loses 2% more than is usual, beyond chance, while most paths meet a queue of 12 ms. The rate is then cut by that excess, and by 15% at most.
For 8 s it grows by 1% a round, only while nearly all of it is used and no queue shows, and a late thread makes up 30 ms at most.

## What it gains

Twenty hubs in the timed simulator were offered 40,000 records a second, on links of 35 MB/s with buffers of 50 ms, and with [the machines' noise](the-peak-on-noisy-machines.md). Cells are before and after, for seconds 7 to 14.

| Seed | Saved a second | Packets lost, % | Resent, MB/s | The pacer, MB/s |
|---|---|---|---|---|
| 911 | 32,625; 33,510 | 6.5; 6.1 | 2.6; 2.5 | 40.1; 38.1 |
| 912 | 32,676; 34,665 | 5.7; 4.3 | 2.2; 1.7 | 39.5; 35.4 |
| 913 | 33,147; 36,359 | 6.5; 2.9 | 2.6; 1.3 | 39.7; 35.4 |

These were played with the first bound on thin links, of 100 packets a round. Rounds there have thousands. **It had not run on separate machines when it was kept.**

Before relays' uplinks were kept full, a pacer that was told the link's true size saved no more than one that overflowed: 31,013 against 31,315 a second. The loss costs saves only once the links are the limit.

## What failed on the way

| Tried | Result |
|---|---|
| Counting rounds in which a queue stands, too | A deep buffer overflows once in slow start, and the rate then crept where it should have doubled. Three tests of recovery failed |
| Counting rounds of 100 packets | A link of 2.5 MB/s with 20 ms of jitter, which loses a quarter for 0.3 s in each 15, delivered 2.15 MB/s for 2.27. From 500 packets it delivers 2.27 again |

## Why it was taken back

The same sixty machines played `past-the-limit.json` once with it and once without, each after a run of 0.5.0. Those two runs of 0.5.0 saved 29,642 and 29,646 a second.

| At twice the peak, at the median hub | With | Without |
|---|---|---|
| Saved a second | 32,690 | 36,557 |
| Normal again after the power cut, s | 28.7 | 21.3 |
| The pacer; sent, MB/s | 34.4; 30.4 | 40.3; 34.6 |
| Packets lost a second | 413 | 842 |

It halved the loss, as it was meant to, and saved a tenth less. In both runs the median hub used about 87% of its pacer's rate. So we infer that a pacer which is set at the link's size leaves the link partly idle, and that
resends cost less than that. The simulator had shown a gain of 3 to 10%, with buffers of 50 ms, which were our guess of the real ones.

Without it, a full uplink with a short buffer loses about 4% of its packets.

## What it left

- **Loss is still 3 to 6%.** We did not trace the worst seed. The usual loss is learnt from all rounds, so a steady overflow raises it. A short buffer that stays full may also pass for a longer path.
- A link of under about 5 MB/s with a short buffer is still found only by a loss of a tenth.
- A wide link that has such jitter and such spells of loss may still give up a twentieth.
