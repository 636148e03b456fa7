# Making signature checks cheaper

Tables came back for a while, [in vector lanes](signatures-in-lanes.md).

## The problem

At peak a hub checks about 12,000 heads a second. On real machines that was 0.48 of a core, out of a
budget of 0.9 for everything. We suspected the Java wrapping around the native library. A native
profile said otherwise: of the time in a check, 96% was inside the library. Calling it more directly
could gain nothing.

## Options

| Option | Verdict |
|---|---|
| Check only a unit's newest waiting head | Kept (`NewestHeads`). It does nothing while a hub keeps up, since one unit's runs are 20 ms or more apart. It makes a backlog cheaper than fresh work. Not measured apart. |
| Check many signatures in one random combination | Not built. It is sound only for the cofactored equation, so each R would need its own subgroup check, which costs more than it saves. |
| Compare only the y of R, which needs no inversion | Not built. A unit could then make a signature that hubs accept and the checker refuses. |
| A table of multiples for each key | Built, and removed: see the end. The same 900 keys sign all day, and a library redoes 250 doublings for each signature. With tables a check is about 69 additions and 18 doublings. Neither of our libraries offers this. |

## Getting the table to pay

One thread, 900 keys picked uniformly, thread CPU time, on a shared AMD EPYC machine under heavy
load. The native library took 29 to 45 µs in the same runs, in alternation.

| Step | A product, ns | A check, µs |
|---|---|---|
| Five 51-bit limbs with `Math.multiplyHigh` (the arithmetic of f5b89a5), 24 KiB a key | 18.5 | 33 to 45 |
| High halves in floating point, and table entries copied out first | 15.5 | 21 to 30 |
| Entries only touched first, and Bouncy Castle's inversion | | 18.5 to 24 |
| **41 KiB a key, and 1.5 MiB for the base point** | | **18 to 19** |
| 83 KiB a key, and 2.8 MiB | | 15.5 to 17 |

In a quieter minute the chosen design took 15 µs with a one-core hub's flags, and the library 26.
Bouncy Castle's own field product took 27 ns, so tables on top of it were not built.

Counting products had promised 12 µs, and the first version was slower than the library. A product
cost twice the guess, and over a quarter of the time went on waiting for table entries: 900 tables do not
fit in a cache.

Inside four running hubs at 20,000 records a second, switching between the two every half second, a
check took **34 to 39 µs with the library and 22 to 25 with tables**, in every window of 30,000 but
each hub's first (31, before the compiler had finished). At 0.62 heads a record that is about 8 µs a
record, for 42 MiB of heap at most.

## Why the tables were removed

They were 590 lines of our own curve arithmetic, in the module that outsiders must trust. They only
verified, and passed the same tests of the acceptance rule as both libraries, but no cryptographer had
read them. We agreed to keep them only if they decided the headline figure.

Sixty hubs on real machines, 50 s of `peak.json`, at 693bc86, one run for each row:

| Checks by | Head-checking threads | Hub CPU a record at peak | Report-to-proof p50/p99 |
|---|---|---|---|
| Tables | 0.32 core | 66 µs | 318/1,043 ms |
| Tables, with larger relayed pieces | 0.25 core | 64 µs | 313/979 ms |
| The library | 0.49 core | 70 µs | 322/857 ms |

An earlier pair on 44 hubs had favoured the tables (790 against 1,089 ms), but differed in the rate of
inventories too. So they save 4 to 8 µs a record, and their effect on the tail is lost in the
differences between runs. The last commit with them is 51ea27d.
