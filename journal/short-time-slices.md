# Short time slices for the threads that save

## The problem

On sixty machines a hub's threads waited for a core 0.71 times as long as they ran, on machines that were 69% busy. A record passes about ten hand-overs between threads
on its way to an acknowledgment. Each wakes a thread for a few hundred microseconds of work, which then queues behind a head check, a proof, a compiler or another program.
Linux lets those finish a slice of about 3 ms.

## Options

| Option | Verdict |
|---|---|
| Raise the priority of those threads | It needs a privilege, and could starve whatever carries the machine's packets |
| Lower that of head checks and the prover | It does nothing about other programs, and a fresh read then waits behind all of them. See below |
| Fewer hand-overs | The socket's thread already works in rounds of 1.5 ms, and the hub wakes 3,500 times a second for 31,000 packets |
| **Ask for a short slice** (`sched_setattr`, Linux 6.12) | Chosen. It needs no privilege, and changes nobody's share of the CPU |

The socket's thread, the units' thread, the protocol's and the committer ask. An older kernel ignores the request.

## The race

A C program on two cores of a shared machine: two threads work for 450 µs every 2 ms, and three run in bursts of up to 60 ms. The table has how late the first two finish, in µs, in two runs. About 90 µs of it is the timer's.

| Their slice; the others' nice value | Mean | p90 | p99 |
|---|---|---|---|
| 2.8 ms, the default; 0 | 504, 532 | 1,585, 1,880 | 4,571, 4,219 |
| 2.8 ms; 5 | 344, 255 | 836, 569 | 2,831, 2,583 |
| **0.7 ms; 0** | 292, 121 | 853, 128 | 2,327, 1,083 |
| 0.7 ms; 5 | 382, 122 | 988, 134 | 4,253, 606 |
| 0.2 ms; 0 | 679, 385 | 1,218, 877 | 3,352, 1,311 |

A slice shorter than the work is worse than none at the median, since the thread loses its core half-way.

So each hand-over gains about 0.3 ms on average, and 2 to 3 ms at p99. It is no cure for a machine that is full. A hub in a crowd that shared four cores with five
spinning programs took 15,100 records a second with short slices, and 13,100 without, in one pair of runs. Giving its head checks a nice value of 3 then changed nothing: 15,000 against 15,800.

The index's writer did get a low priority. It runs for a quarter of a second at a time, nobody waits for it, and on sixty machines it took three times as much CPU in the seconds when a hub lagged by 40 ms as when it did not lag.
