# Profiles from sixty machines

## The question

Written before the machines were borrowed.

Which methods take a hub's CPU among sixty real peers, at the peak and in the crowd? What is the 0.7 core that [does not follow the rate](the-crowd-on-sixty-machines-again.md),
and what does a hub do once it has fallen behind? And is the peak [slower than 0.3's](peak-on-full-cores.md) on separate machines too?

One machine cannot say. The gains that one hub showed among stand-ins did not carry over to sixty hubs, and the crowd in slow motion overloads 32 cores before it has any faults.
The first 100 s of each file are enough.

## The method

Build bce50d03 ran the first 80 s of `peak.json` once, and the first 100 s of `crowd.json` twice, on the same kind of machines as before. async-profiler sampled a few hubs and their readers every 5 ms.
The crowd ran twice because our first command found no hub to profile. No run had a violation. It took 87 core-hours.

## The peak is not slower

Report-to-proof was 224/375 ms, and a hub took 51 µs and 6.4 kB a record from second 20. Release 0.3 took 293/596 over the whole file, which also kills a hub.
So [the loss on one machine](peak-on-full-cores.md) is a matter of sixty hubs sharing full cores.

## The crowd

Milliseconds of CPU in each second, by thread:

| | `h20` at 5,000/s | `h20` in the collapse | `h10`, fallen behind |
|---|---|---|---|
| The loop | 331 | 505 | 855 |
| Packets; the emulator | 213; 112 | 178; 117 | 84; 54 |
| Head checks | 174 | 255 | Under 3 |
| The prover | 53 | 268 | 84 |
| Reads | 118 | 165 | 426 |
| The collector | 84 | 206 | 86 |
| All | 1,324 | 2,159 | 1,737 |

- **The guess about pulls was right.** `Puller.plan` took 672 of `h10`'s 855 ms, nearly all in `Needs.lacking`, and taking the pulled records 16. The loops of `h0` and `h8` were as full.
- **There is no one cost that ignores the rate.** Packets and head checks are nearly as dear at 5,000 a second as at 20,000. Packets follow timers and peers, and head checks the units that wrote.
- **Lag feeds itself.** In the collapse the prover costs five times as much, and a quarter of that is fetching pages of trees. A hub that is behind also pays twice as much for the same reads: 426 ms, against 242 at the onset.
