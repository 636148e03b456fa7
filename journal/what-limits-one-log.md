# What limits one log, its index, and a catch-up

**Problem.** A million rows took 20 to 23 s to import, and the first count 5 s more. [We had not known](wide-reads.md) what held back the sending, or why the table was late.
Figures are from four cores of a busy AMD EPYC, which the hubs and the command shared.

## Sending

We logged the unit's window while it sent a million queued log entries to three hubs. After its first second it always had its whole credit of 2 MiB under way, and its pacer was far above its rate.
It sent 10 MB/s while its JVM was cold, and then 25 MB/s, or 140,000 records a second, with three hubs on the same four cores. So the old 11 MB/s is no limit of today's flow control.
The unit takes 5 µs a record. It reads the outbox again, hashes it, and seals the packets.

## Until the rows are queued

| Change | Seconds, without; with |
|---|---|
| A young generation of 192 MB in place of 43 | 17.0; 13.7, as the mean of two |
| That with huge pages | 13.7; 12.8 |
| **Lost:** the parallel collector | 12.8; 17.9 |
| Look-alike and spoilt keys are noted in the pass that sums the rows up, which spares two passes | Not timed alone. They were 1.6 s of 13 in a profile |
| All that was kept, later and with the machine busier, as the median of three | 20.9; 16.1 |

The launcher gives bulk commands a heap of 512 MB to start with, unless the user sets one. An earlier trial had dropped that because of such users.
What is left is flat: two sorts on disk, three passes, and several hashes for each row. Sending cannot begin before the last, since a bad row refuses the whole file. So 10 s needs another design, and not more tuning.

## The first count

An imported row costs a hub about 24 µs after it is saved: 5.5 on the index's thread, 3.5 to write its epoch, 4 in RocksDB's own threads, 6 to parse it for the table, and 4 to put it there.
On four cores the index was 450,000 to 550,000 rows behind when the import ended, and the count came 6 to 14 s later. The faster an import is, the further behind the index ends.

| Option | Verdict |
|---|---|
| Read a long log's next run on another thread | **Lost.** A rebuild took 9.2, 9.9 and 8.1 s without, and 8.0, 10.9 and 8.1 with. The thread that writes epochs is nearly as slow. It also broke two of `IndexTest`'s tests. It is the commit "Read the next run of a long gap while one is indexed" |
| Drop the entry that marks each imported key as open to doubt, which is one of its three | Not built. A mark for the whole kind would slow every later read of its busy keys |
| Work out a record's id only when it is read | Not built. It is 30% of the index's thread, but a key with 900 reports would then need 900 walks of cold trees |

Our wrong guess came from a profile that added the table's parsers to the index's thread, since their names differ only in a number.

## Before and after

`bench/time-commands 1000000`, with three hubs and the command on those four cores. The builds took turns, twice each.

| Seconds | `8a1e279f` | `12f489c0` |
|---|---|---|
| Importing, until saved | 30.4, 34.9 | 33.2, 36.6 |
| The first count after that; after a restart | 16.4, 18.2; 3.3, 4.0 | 15.0, 13.3; 2.2, 3.6 |
| CSV over HTTP; by command | 10.1, 12.2; 13.7, 16.7 | 9.4, 10.3; 13.4, 13.2 |
| One key from the export | 3.2, 3.0 | 2.0, 3.0 |
| `query`, four times | 0.45 to 0.77 | 0.44 to 0.64 |
| `decide`, four times | 1.40 to 2.17 | 0.72 to 0.94 |

**The quicker queueing does not show in the time until saved,** which was a little longer in both pairs. Three hubs take most of these cores. Only `decide` has clearly gained. No run on quiet cores was made, nor a new race with Hypercore.

## Catch-up

An empty hub fetched 1.2 million records of 700 bytes in 4.9 to 6.1 s, beside its three donors on the same four cores. It served after 0.85 s, and took about a second more to reach its rate, while it compiled.
In the middle, its CPU was 28% decoding and hashing, 22% the loop, 18% compilers, 16% commits and 12% packets. At the end a record took 4 µs.

So 4 million take 4 s of four cores after those first 2 s, and their 3 GB take 4.3 s on a disk of 700 MB/s. The floor of this design is about 6 s, where the goal is 4.5. With no eager compiling the first 300 MB took as long: 3.4 s against 3.3. We changed nothing.
