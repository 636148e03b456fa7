# Sizes in blocks

## The problem

[Sparse frontiers](sparse-frontiers.md) kept one shared array, and an offset for each log that differed from it. That suits a quiet crowd. At 20,000 records a second,
about 2,500 of 10,000 logs grow between two reports of a peer. Nearly every log then had an offset, a new shared array began several times a second, and each comparison walked
thousands of bits one at a time. In a profile of [one hub among stand-ins](one-hub-among-stand-ins.md), `Sizes` was a fifth of the protocol's thread, and more in the prover and the sampler.

## Options

| Option | Verdict |
|---|---|
| A `long` for each log | 120 kB for each of 1,440 inventories. It ran out of heap |
| Offsets of 8 bits from a shared array | The busiest unit overflows one six times a second, so most comparisons would cross two arrays. Not built |
| Sparse offsets, four to a word | It keeps the rules for when to begin an array. Checked and stored holdings each begin their own. Not built |
| **Blocks of 256 logs: the low 15 bits four to a word, and the rest in an array that seldom changes** | Chosen |

A size has only one form, so nothing is ever rebased. Four logs are compared by one subtraction. A block that has not changed is shared, and so is one that equals the hub's own.
The high bits change about once in two seconds at peak, and until the next report only that block is compared log by log.

The reader of Elias codes also went back to the decoder for each code. It now keeps a word.

## The gain

Two profiles of `crowd.json` at 20,000 a second, on a busy machine. Taking runs, which had not changed, cost 5.8 and 5.5 µs in them.

| The protocol's thread, µs a record | Before | After |
|---|---|---|
| Reading reports | 1.8 | 0.5 |
| Chores: planning pulls, stuck logs, the summary of peers | 4.4 | 2.9 |

## What it costs

A silent unit among busy ones takes two bytes in each inventory, where it took three bits. With 60 hubs that is at most 3 kB a unit. A peer's report that changes one log
in each block copies them all: 33 kB for 15,000 units.

## A wrong guess

That this would free 130 MB of heap. It freed none. Most of the inventories in the heap belonged to old views, which requests for samples held as they waited.
