# Sixty machines, after the flat path

## The questions

Written before the machines were borrowed.

1. What do the flat path and 20 ms flights give on the whole of `peak.json`? One machine plays only its first 35 s, with no kill, no slow machine
   and pauses four times too short. Shorter timers have won in a simulator and lost on machines before.
2. What limits `crowd.json`? Six runs of its 26 s form in slow motion gave no report within 285 s each, and the whole file does not fit one disk.

Both files name 60 hubs of four cores, so no smaller cluster answers them.

## The method

One run of each file, whole, on 9693b572. That build has the flat path, sparse frontiers, asked reports, 20 ms flights and parity on units' links. It lacks the spreading of homes,
parity between hubs, 5 ms commits and the handling of returning crowds. Release 0.3 was not run on these machines, so its column is from another set.

Each hub had a four-core virtual machine, and the units shared ten more. Packets had 1,500 bytes. The virtual network took about a core of each machine. During the peak the host took
6% of the median machine, and 19% of the worst. For the peak, delay, loss and the hubs' caps were the network's, and the units had no caps. For the crowd, links were emulated and units lean.
We dumped one hub's threads twice near second 118 of the peak, and ran `top` on every machine once.

## The peak

No violation. Every read was `complete`, and 1.5% of the records were set aside.

| | 0.3 | 9693b572 | Target |
|---|---|---|---|
| Report-to-proof, p50/p99 ms | 293/596 | 248/493 | 200/300 |
| Acknowledgment | 274/523 | 230/404 | 190/290 |
| p99 in the worst 10 s; at the worst hub | 1,028; 1,967 | 1,240; 1,103 | 450; 450 |
| CPU for each record, µs | 60 | 54 | 38 |
| Allocation, kB; resident, MB | 14; 880 | 7.9; 930 | 4; 1,000 |
| Wire bytes | 1.28 | 1.29 | 1.40 |
| One-key query, p99 ms | 57 | 53 | 15 |
| The killed hub's return, 1.2 million records behind: time; bytes | | 1.35; 1.16 times the least | 1.35; 1.2 |

From second 20 a record took 52 µs: the loop 15.1, packets 12.6, head checks 5.3, commits 4.3, the index 4.2, sampling 2.3, reads and proofs 3.4, compilers 1.7.

- **Threads still wait for a core 0.71 times as long as they run,** as they did before. Shorter flights spent most of what the flat path saved.
- **The proof now sets the tail.** It is ready in 215/477 ms. The slowest 1% of reads were saved after 389 ms, and proved 312 ms later. Five hubs had 71 of those 176.
- The busiest unit had 38% of the slowest acknowledgments.
- The worst 10 s are the kill. The dead hub's units had a p99 of 1,152 ms.

## The same against 0.3, on one machine

144066ef has the changes that the build above lacks. It took turns with 0.3 under the frozen command of [slow motion](slow-motion.md), on a quiet host. No run had a violation.
All three of its runs were flagged `TOO LOADED`, since the units and readers now use 3.3 of their four cores, where they used 2.6.

| Run, in order | Report-to-proof from second 20 | From second 0 | Acknowledgment from second 20 | µs; kB a record |
|---|---|---|---|---|
| 0.3 | 278/540 | 276/590 | 262/484 | 87.6; 14.0 |
| 144066ef | 234/926 | 242/941 | 230/775 | 85.4; 9.3 |
| 0.3 | 258/388 | 256/476 | 250/391 | 86.2; 13.8 |
| 144066ef | 225/324 | 215/540 | 223/314 | 84.8; 9.3 |
| 0.3 | 265/486 | 247/456 | 253/451 | 85.8; 14.1 |
| 144066ef | 216/332 | 213/407 | 213/316 | 83.2; 9.2 |

The median is 33 to 49 ms better in each pair. The tail from second 20 is better in two pairs and far worse in one, and over the whole run it is worse in two. Wire bytes are 1.35, against 1.31.

**CPU hardly fell.** Head checks went from 11 µs to 6.7, and the loop from 21 to 20. Commits rose from 4 to 5.8, the emulator from 11 to 12.5, and packets stayed at 17.
The shorter timers and parity have spent nearly all that the flat path saved. Commits every 5 ms and batches every 7 ms are the first to race again on full cores.

## The crowd

No violation, and all 2.5 million records were saved in the end. But **it collapses at its peak.** Only 88% of reads were `complete`, and 19,175 of 554,341 failed.

| Second | Records made, saved | Acknowledgment, p50/p99 ms | Report-to-proof, p50 | A hub's cores |
|---|---|---|---|---|
| 20 | 4,587, 3,707; the rest are of silent units | 192/301 | 212 | 1.0 |
| 30, as 5,000 units return | 4,431, 5,738 | 1,309/4,629 | 2,088 | 1.4 |
| 50 | 5,287, 4,913 | 207/326 | 220 | 1.1 |
| 60 | 20,381, 11,999 | 1,399/7,772 | 1,261 | 1.8 |
| 100 | 19,973, 14,742 | 4,180/91,025 | 4,137 | 2.0 |
| 150, with faults | 20,196, 13,834 | 9,460/45,053 | 24,813 | 1.9 |

The returning units' backlogs were saved in 2.6/9.5 s. The largest hub took 1.8 GB.

From second 60 to 75, with no fault yet:

| Hubs | Cores used | Threads waiting for a core | The loop's lag, ms | Wait to send, ms | Allocation, MB/s |
|---|---|---|---|---|---|
| `h4` to `h11`, read most | 2.0 | 4.8 | 325 | 13 | 308 |
| `h15` to `h29` | 2.0 | 3.7 | 81 | 33 | 307 |
| `h30` to `h59`, thin uplinks | 1.9 | 2.8 | 45 | 195 | 279 |

So cores are the first limit, and thin uplinks the second. Of an ordinary hub's two cores, the loop has 0.47, head checks 0.30, packets 0.19, the collector 0.16, the emulator 0.14,
the prover 0.14 and queries 0.12. A hub gets only two of four because the network takes most of one, and the readers at the hub took 1.3 on the busiest machine, measured after the peak.
A proof has 2.5 MB at the median, and takes them 291 ms to check.

## What to try next

1. A checker that checks only what a patch changed. Patches cut a proof's bytes and not its checking, which here competes with the hub.
2. Allocation is 15 kB a record in the crowd, twice the peak's. Whole proofs are still copied and hashed, and a hot sum lists a share for each of thousands of units. Neither was profiled here.
3. In this overload a hub goes on proving and sampling while saves fall behind.
4. The history checker took eight minutes on four cores, mostly adding up hot sums afresh for each answer. That is probably also why slow motion gave no report in time.

## Wrong guesses

- That a thread was spinning in every hub. `top -H` on those machines shows the whole process in its first thread's row.
- That 285 s would do for the short crowd in slow motion. All that those six runs showed: before sparse sizes, hubs ran out of heap in three of three, and after them in none.
