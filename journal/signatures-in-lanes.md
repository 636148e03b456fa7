# Checking signatures in vector lanes

**This was taken out before any release had it.** It put our own curve arithmetic where a false yes forges a record, for speed alone, and it
reached into an internal class of the JDK. Every signature is again checked by a library. Figures of crowds that were measured with it are marked so.

## The problem

On sixty machines under `crowd.json`, Ed25519 checks were 13% of a hub's samples on its checking threads alone, and 36% of its readers'. Together that is about 0.5 core of four.
Their number [cannot fall much](cpu-in-a-crowd.md#must-every-hub-check-every-logs-head), so each had to get cheaper. The library takes 32 to 45 µs, for about 3,200 products modulo 2^255 - 19.

## The roofline

With a table for each key, a check is 25 doublings and 78 additions, or 750 products. What one product costs, by thread CPU time on a busy AMD EPYC:

| Way | ns | Verdict |
|---|---|---|
| Five limbs, with `Math.multiplyHigh` or with high halves in doubles | 20 to 31 | Twice the library's speed at best. That was [tried and removed](signature-tables.md) before |
| The same in a loop over many signatures, left to the compiler to vectorize | 19 to 26 | It never did, even with `LoopUnrollLimit=1000` |
| The Vector API, ten limbs in longs, eight lanes | 5.3 to 6.5 | It wants AVX-512's product of longs |
| **The Vector API, six limbs in doubles** | 3.3 to 4.6; with AVX2, 6.8 to 8.9 | Chosen. Writing its loops out gained nothing that we could measure |

So the floor is about 3 µs, and SHA-512 on top. Checking one random combination of many signatures, with subset sums for the subgroup rule, took 29 µs in a trial where the library took 78.

## The design

Each lane works out `[S]B - [k]A` for one signature, and its encoding is compared with `R`. That is the library's own equation, so the rule for signatures is untouched, and no randomness is used.

- **It can only say yes.** A signature that passes is marked. Any other goes to the library as before, so a fault that gives a false no costs only time.
- **A false yes needs a wrong sum that equals `R`.** `k` is a hash of `R`, so an occasional wrong product cannot be aimed. A sum that collapses to a constant could be. The only such
  results that we know of are the identity and 0, after a division by zero, and both are refused. Keys are still validated by Bouncy Castle.
- **It is outside `proof`.** `muster verify` and embedded checkers run only the libraries. Hubs with 200 units or more turn it on, and so do the lab's readers.
- **It is used only once it has won a race with the library** on that machine. Uncompiled vector code is twenty times slower or more. The race took 0.5 to 1.1 s of CPU, once.
- A key's table has 32 entries in 4.6 kB. By arithmetic, twice that saves 16 of 103 steps, and half of it adds 26. At most 20,000 keys get one, and fewer in a heap under 1 GB.

The vector module is loaded at run time, through a JDK class that `common.options` exports. Naming the module would [turn the start-up archive off](erasure-coding.md). If a later JDK has no such class, the library does all the work.

## Why the arithmetic is exact

Limb `i` is a multiple of its step `2^ceil(42.5 i)`. A product's limb is at most half of the next step, and 2^11 of its own. No formula adds more than three products, or a constant of twice that size and one product, before it multiplies.

| Step | Bound | Needed |
|---|---|---|
| A limb times 19 | 3 · 2^42 · 19, under 2^48 steps | 2^53 |
| One product of limbs in column `k` | 9 · 2^(42.5 k + 84) | |
| A column: at most one plain product and five times 19 | 2^93.8 steps | 2^96, so that the sum stays in its splitter's binade, and is rounded to 2^45 steps |
| What one rounding loses, which the second multiply-add gives | 2^44 steps; six are under 2^47 | 2^53 |
| A rounded column and the next one's losses | 2^51.4 steps of the next limb | 2^53 |
| The top column times 19, and the first one's losses | 2^51.6 | 2^53 |
| A carry; the top one times 19 | 2^9.6; 1,610 | 2^11 |

Java defines every one of these operations to the bit, on all processors. `FieldLanesTest` multiplies limbs at those limits with all 4,096 choices of signs, and compares with big integers.
`LaneVerifierTest` compares verdicts with the library's, on crafted points and scalars too. One run of it had two million signatures, half of them altered, with no difference.

## Measured

One thread, a hub's JVM flags, 10,000 keys in random order, thread CPU time on a busy machine, in turn with the library.

| µs a check | Lanes | The library |
|---|---|---|
| The first version | 8.3 to 12.9 | 32 to 49 |
| **Each key's table is first read in order** | 6.5 to 10.8 | 32 to 49 |
| In batches of 8; of 4 | 7.6 to 10.2; 12.5 to 18 | |
| AVX2, the first version | 12.8 to 13.9 | 38 to 47 |
| Vectors cut to 128 bits, as on most arm64 | 16.7 | 31 to 39 |
| A key's first check, with its table | 66 to 85 | |

No arm64 machine was timed. In the first version's profile the products were under a third of a check. The rest is fetching entries, the scalars and SHA-512. A check allocates 2.5 kB.
