# A second look at the hot path

## The question

After the transport was replaced, was there any large cost left beside [checking heads](checking-fewer-heads.md)? The suspects were thread hops,
the 13.5 kB allocated for each record, and the prover.

## The profile

Five real hubs, 300 units and 6,600 records a second on the links of `peak.json`, with async-profiler 4.6 for 22 s once warm. The machine was
shared, at a load average near 60, so these are shares and not times. CPU and allocation are from different hubs of one run.

| Thread | CPU, % | Allocation, % | Its largest part |
|---|---|---|---|
| `head-check`, `units` | 24 | 4 | The library's Ed25519: 21 of CPU |
| `datagrams` | 19 | 32 | The cipher 3.2. The link emulator is about 3 of CPU and 13 of allocation here |
| `node` | 16 | 20 | Splicing and appending 5; nothing else over 1.5 |
| `lab-datagrams`, the link emulator | 13 | | `sendto` 6.5, which a real hub pays in `datagrams` |
| `sample` | 5 | 25 | Coding stripes. Five hubs have far larger columns than 60 |
| Compilers | 4.5 | | |
| The index | 4.4 | 9 | |
| Commits | 3.4 | 1 | |
| HTTP, queries, proofs | 4 | 3 | |
| The collector | 0.9 | | |

That hub allocated 16 kB a record. A peer's record is copied three times on its way in (into its chunk, its message and itself), which is 12% of
that, and under 1.5% of CPU with the parsing. The whole collector is under 1%. **Allocation is not where the CPU goes.**

A profile of the timed simulator on `peak.json` shows what only 60 hubs have. As shares of the protocol's and the transport's own code, with
signature checks and the store left out: splicing 14%, signing receipts 9, building proofs 8, reading inventories 6.5, auditing them 4.5, making them 4.7, planning pulls 4.4.
It is as flat as [the first look](cpu-at-peak.md) found.

## Kept: native signatures in handshakes

The surprise came from an overloaded run of ten hubs and 900 units: the `handshake` thread took 4 to 8 µs a record. When saves are slow, units ask other hubs
for quotes, and each question is a TLS handshake. So they come in crowds just when CPU is short, as they do when a hub dies. Over half of one was the JDK's Ed25519.
Hubs now give TLS the native one, as they already did the cipher.

| A hub's thread CPU for one handshake, ms; two runs | The JDK's | Native |
|---|---|---|
| The first 10 after a start | 18.1, 18.4 | 9.7, 12.4 |
| The next 150 | 6.3, 6.4 | 3.8, 3.8 |
| After 1,000 | 2.4, 2.8 | 0.93, 0.94 |

Those are two engines in one process, on the shared machine. The key exchange is still the JDK's. We did not measure the effect on a failover's tail.

## Tried or weighed, and left

| Idea | Finding |
|---|---|
| Fill a stripe's cells straight from its records | Built and removed. Cutting and coding one column allocated 16 MB against 24, but the cut took 9.5 to 10 ms against 7.5 to 8.3. We think that the records had left the cache by the second pass |
| Fewer thread hops | Not built. Rounds already batch them: at 10,000 records a second the `node` thread sleeps 840 times a second, `datagrams` 690, commits 580, `units` 320 and `head-check` 130. That is 0.26 wake-ups a record, and not six. At 13 to 39 µs each, all of them are 3 to 10 µs a record there, and a merge would save a part of one thread's |
| Run the node on the port's thread | Not built. Each audit or commit's receipts would then delay the reading of packets, and flow control takes that delay for a queue |
| A prover that works while it waits | Not built, beyond the signatures that it already checks early. Over half of a build is confirming the witnesses' state roots, which needs every record that they list, and those arrive last. Writing the proof is about a third, and only its roster can be laid out ahead |

The first guess was that copies and hops would be worth as much as the heads. Nothing that we found there was worth more than a microsecond or two by itself.
