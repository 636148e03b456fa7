# The index at peak, and after a catch-up

## At peak, there is little left to take

A profile of 40 s of a hub near peak, with 10 queries a second (async-profiler by CPU time, two hubs, a
machine with a load average near 50, so only the shares count):

| Part | Share of the hub's CPU |
|---|---|
| Reading records and making postings | 3.0% |
| Writing epochs, with RocksDB's flushes | 1.9% |
| Answering requests, which is about 2 ms for each | 2.1% |

I had expected the new doubts about spellings to show, since each new key is folded. They were at most 3 samples of
282. The rest is flat, and mostly cache misses. So nothing was changed for CPU at peak.

On a quiet machine, four hubs of four cores with that load answered one key in 5.7 to 6.9 ms at p50, and in
26, 32 and 87 ms at p99. **The target of 15 is missed.** In the same runs the load generator was itself
8, 12 and 37 ms late at p99, so the tail follows stalls of the machine or the generator. My log of
safepoints came out empty, so the collector's part is still not known.

## After a catch-up

The index waits during a fast catch-up, and then one thread read everything again. In a rebuild of
3 million records of 700 bytes, of that thread's 3,127 samples:

| Work | Samples | Needs the index |
|---|---|---|
| Finding, reading, checking and parsing records | 1,824 | No |
| Roots and contents of `set` records, and amounts | 483 | No |
| Adding postings | 314 | Yes |
| Beside it, the thread that writes epochs | 812 | |

| Option | Verdict |
|---|---|
| An index for each group of units | Every query would merge them, and batches that two units share would cross them |
| Index logs wholly in parallel | Request ids are per unit, but shared batches and new strands' ids are not |
| Index during the catch-up | It already uses all four cores, so this only moves the time |
| **Read on helpers in batches, and add in order on one thread** | Chosen. No answer or stored byte depends on which thread read |

A batch is about 512 records and stops at 1 MiB, which bounds the heap. Helpers have the least
priority, and are used only when a step has four batches, so an index that keeps up wakes nobody.

Rebuilding 4 million records on four cores of a quiet machine, from the page cache, three runs of each in turn:

| | Seconds from serving | The process's CPU, s |
|---|---|---|
| Before (e19d26b) | 11.6, 12.2, 12.7 | 25.1, 24.7, 26.9 |
| After (893af94) | 7.9, 8.2, 7.8 | 27.3, 28.4, 27.0 |

From the profile I guessed a factor of three. But the hub was already using two cores, with its compilers and
the epoch writer, and now all four are nearly full. The next gain must be less work: a quarter of the
reading is loading and hashing pages of trees, and the records are read once more although the hub has just had them.

## Why writes fall after 12 GB

It is the host's disk. Fifteen threads of a Python script, with no Muster, each appended 1 MiB and called
`fdatasync`, for 24 GB on a quiet virtual machine with 125 GiB. GB/s over each 2 GB, in the order of the runs:

| Writes | First 12 GB | 14 to 22 GB |
|---|---|---|
| `O_DIRECT` | 2.3 to 2.8 | 0.45 to 0.52 |
| Buffered, dropped from the cache every 32 MiB | 1.5 to 2.3 | 0.43 to 0.56 |
| Buffered, on memory never touched before | 1.1 to 1.4, with six cores in the kernel | 0.37 to 0.47 |
| Buffered again | 1.6 to 2.4 | 0.49 to 0.53 |
| Dropped from the cache again | 2.1 to 2.7 | 0.48 to 0.54 |
| `O_DIRECT` again | 2.2 to 3.0 | 0.48 to 0.53 |

All six fell between 12 and 14 GB, and the speed was back after the files were deleted. Two runs
sped up again in their last 2 GB. I had guessed at the guest's page cache, and planned to drop old segments from it.
That would not help, nor would `O_DIRECT`. It looks like a write cache in the host, which cannot be seen from
inside. At 0.5 GB/s, 15 replicas can hold about 38,000 records a second, so a comparison on such a disk must
write well over 14 GB for each system, or well under 12.
