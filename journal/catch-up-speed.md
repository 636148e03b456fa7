# Catch-up with no link cap

## The problem

Four cores took 12.0 s for 4 million records, and twice Hypercore would be about 3.5 s. It is now 7.3 to
7.9 s, with one run of 14.3. **The target is missed.** The steps below were profiled on a crowded machine,
where CPU times vary by half, so only the first and last figures come from a quiet one.

| Thread, CPU seconds | At first, crowded | At 41db721, quiet, on another CPU |
|---|---|---|
| The index, with RocksDB, and coding | about 11 | under 1 |
| Compilers | 7.4 | 5.9 |
| Decoding and hashing records | 4.5 | 4.6 |
| The node: trees, twice over, and planning pulls | 6.0 | 4.2 |
| TCP and TLS | 3.9 | 4.5 |
| Checksums and writing | 3.3 | 2.9 |
| The collector | 2.2 | 0.7 |

SHA-256 alone takes about 3.5 s of the 14 core-seconds that the target allows, and the JVM needs 0.8 s to start.

## What was done

- **The index and coding wait** (7bdda7c). We had refused this before, since a dispatcher then waits for
  queries. But a hub that is behind can say nothing `complete` anyway, and a query still makes the index work.
  It applies only above 40,000 records a second for each core. A rule by backlog would have stayed on through a
  whole link-limited rejoin, and left 40 s of indexing at its end.
- **A catch-up in the rehearsal** (4db0bbc). Donors ran GHASH in plain Java for seconds, since no live frame is
  large enough to get that path compiled.
- **Native AES-GCM** (eb20a6c). For a 16 KiB record the JDK took 7 µs with AVX2 and 5 with AVX-512, and Corretto
  1.9 and 1.3. At 200 bytes they are level. The JDK also copies a direct buffer through two new arrays, so
  bulk lanes now gather on the heap.
- **Smaller things** (41db721), not measured apart. A head is checked once for a log and not for each run. A
  record's texts are made on demand. The device starts on a batch while the rest is copied, which in a test loop
  cut the wait for syncs from 0.49 to 0.17 s a GiB.
- **A bug.** A donor cleared its sign of being busy just before that was read, so its limit rose every 200 ms
  and not every 50. That cost most of a second.

## Tried on the quiet machine, and not kept

Three runs each, before the native cipher. With 16 pulls open it took 7.5 to 7.8 s, and with 8, 7.9 to 8.7.

| | Seconds | Why not |
|---|---|---|
| Data in memory | 7.3 to 7.9 | So the disk is not the limit |
| No donors' limit, and a large first window | 7.1 to 7.9 | Nor is flow control |
| Pulls of 900 KiB | 7.1 to 7.6 | Within the noise |
| A third compiler thread, and a fourth for the collector | 6.8 to 7.2 | It would take from a hub's first seconds at peak, which we could not measure |
| More inlining | 7.4 to 10.0 | Compiling it costs more than it saves in 7 s |

## What is left

Each tree node is hashed once to check a run and again to store it, about 0.5 s. Each frame gets a new array, a
quarter of all that is allocated. `O_DIRECT` took 0.12 s of CPU a GiB against 0.35. It would also avoid the first
touch of a virtual machine's memory, which once cost us 4 s and is our guess for the 14.3 s run. Together these
might give a fifth. Twice Hypercore would take code that is compiled ahead of time, and hashes of whole blocks.

## Again, for 0.5

Four million records took 7.3 s on 69fe53b3 and 6.8 s on a build near 53a6faac, in one run each on a quiet AMD EPYC. A third run took 9.6 s just after 7 GB had been written to that disk, with its cores half idle.
**The target of 4.5 s is missed,** and Hypercore's 6.9 s is from an earlier race. No change was made for this.

Pulling begins about 1.3 s after the start, and takes two more seconds to reach 800,000 to 950,000 records a second. Then 3.0 to 3.3 of the four cores are busy.

| Thread | µs a record, once warm | Of its samples, in a run of 2 million on shared cores |
|---|---|---|
| Decoding | 1.4 | SHA-256 42%, parsing 20%, the heads' signatures 11% |
| Commits | 0.75 | Writing and syncing 73% |
| The node | 0.65 | Copying into the commit and building trees 21%, planning pulls 18%, timers 17% |
| Datagrams | 0.63 | Joining pieces 18%, the socket 15%, the cipher 14% |
| Compilers | Over 4 s in all | |

So the records need 14 core-seconds, and the start about 9 more: 5.7 s if all four cores were full throughout. Without planning, which is the largest step that could simply go, it would be 3% less.
4.5 s needs the start and the compilers halved, and a fifth off every record.

Three donors may have 18 pulls of 512 kB open, which at this rate is 14 ms. That may be why a fifth of the cores is idle. Larger pulls were within the noise before, and were not tried again.
