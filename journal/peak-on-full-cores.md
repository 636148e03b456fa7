# On full cores, the peak lost to 0.3

66c37c10 took turns with 0.3 under the frozen command of [slow motion](slow-motion.md). Both had 7804b7e3, which stops the lab's readers from fetching proofs twice. The host was busy, so only one run of each is sound.
No run that ended had a violation.

| Run, in order | The host took | Report-to-proof from second 20, ms | From second 0 | µs; kB a record |
|---|---|---|---|---|
| 0.3 | 14%, too much | 539/911 | 427/909 | 83.8; 13.3 |
| **66c37c10** | 2% | **921/2,709** | 346/2,124 | 90.0; 9.5 |
| **0.3** | 2% | **285/550** | 286/695 | 87.5; 13.8 |
| 66c37c10 | 32%, too much | 10,028/29,961 | 4,411/none | 71.8; 6.0 |
| 0.3 | 19%, too much | 936/3,341 | 902/2,777 | 80.9; 12.8 |
| 66c37c10 | Unknown | No report in 300 s | | |

One pair proves little, but it is the second time: [144066ef also had one far worse run in three](sixty-machines-after-the-flat-path.md#the-same-against-03-on-one-machine). Treat it as a regression until three quiet pairs say otherwise.

| µs a record, in the two sound runs | 0.3 | 66c37c10 |
|---|---|---|
| The loop | 20.5 | 21.5 |
| Packets | 17.3 | 17.1 |
| Head checks | 11.7 | 6.9 |
| Compilers | 8.1 | 12.6 |
| Commits | 4.0 | 4.5 |
| The prover | 2.0 | 3.2 |

The hubs' cores were 90% and 93% busy. Sixty real hubs do not show the eighth that [one hub among stand-ins](cpu-in-a-crowd.md) gained, and compilers take back what head checks saved.
The timed simulator gives 181/242 ms with ample CPU, so the miss is CPU.

## What to try next

1. Repeat this on a quiet host, and add 9c3a2b68, to learn when it got worse.
2. Race the short time slices and the new heap settings. Both were chosen on one hub, and here sixty share the cores.
3. Find what the compilers compile after second 20.
4. Race longer bundles. In the simulator they give a fifth fewer bundles and receipts for 7 ms.
