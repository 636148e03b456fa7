# What a packet costs

## The problem

At peak the `datagrams` thread took 15 to 17 µs a record, for 14,700 packets a second each way. We took about 7 of that for the kernel and the cipher,
and the rest for objects, maps and copies.

## The profile

**That guess was wrong: the kernel and the cipher were two thirds.** These are from `scenario one-hub scenarios/peak.json --bundle-ms 20 --report-ms 200`, on a
busy machine. Each column is a single run, and the second also has records that are read in place. The shares hardly moved, so these runs show the
gain in allocation, and do not prove one in time.

| | Before | After |
|---|---|---|
| The thread, µs a record | 14.7 | 12.6 |
| `sendto`, a third of it waking the receiver on loopback | 46% | 44% |
| `recvfrom` | 8% | 10% |
| AES-GCM | 13% | 16% |
| All else, with decoding and waking | 32% | 31% |
| Its allocation, kB a record | 3.5 | 1.7 |

## What changed (`fb966d8c`)

- A bundle of one chunk is decoded in the array in which its packets were joined. That copy was 0.75 kB a record, and the copies of its records 0.8.
  A bundle of several chunks is still joined, since relays pass each on by itself.
- Packets in flight are a ring of numbers, and unfinished messages a ring by serial, in place of a deque of lists, two hash tables and a tree for each message.
- A packet finds its circuit in one table, and makes no address or lambda on its way. Counters take no atomic instruction.
- An endpoint's buffer grows with the sizes that it probes, so a unit holds 9 kB and not 32.

Forty-one seeds of a timed scenario gave the same medians before and after, to the last digit.

A packet still allocates a small object for each piece and acknowledgment, and about 110 bytes inside the cipher's interface. A round already visited
only the circuits with something to do.

## What was measured and not built

| Option | Result |
|---|---|
| The JDK's AES-GCM, against Corretto's. Sealing and opening 1,400 bytes, among 60 keys | 1.41 µs and 1,936 bytes, against 1.24 and 224. Corretto stays. Other native libraries were not tried |
| Corretto into a second array, and not in place | 1.16 µs, which is within the noise |
| `sendmmsg`, in a C program that sends 24 packets every 1.5 ms on loopback | 4.1 to 5.0 µs a packet, against 4.7 to 5.1 |
| UDP segmentation offload, four packets to a call, in the same | 2.5 to 3.1 µs a packet, so about 1.2 µs a record |

Segmentation is the only step left that is worth over 1 µs. Java's sockets do not offer it, so it needs a second, native socket layer for Linux. It also gains
nothing on emulated links, which send each packet at its own time.

The floor of this design is therefore about 9 µs a record, and not 7. Below that the count of packets must fall, and three quarters of them are the records' own bytes.
