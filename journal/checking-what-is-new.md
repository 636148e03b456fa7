# A checker that checks only what is new

## The problem

In [the crowd on sixty machines](sixty-machines-after-the-flat-path.md) a reader took 291 ms to check a proof, even one that came as a patch. The plan was a checker that looks only at the patch.

## The roofline

A profile said that this could gain a third at most. At 22,000 records a second even the quietest of 10,000 units writes every other second. So 5,000 heads are new after 0.6 s,
and their signatures take 210 ms. The old checker already remembered the others. Claim 1 rests on no hub's word, so a full proof cannot do without those checks, and
[checking them in batches](signature-tables.md) would accept other signatures. A reader who cannot spare a third of a core needs a short proof.

The rest went on the whole frontier of each of 41 witnesses, built and walked twice, and on two whole state trees.

## Options

| Option | Verdict |
|---|---|
| Check the patch's steps against the last proof's parts | Not built. The hub would choose what gets checked, and a second parser would have to agree with the first. It would not help a proof from another hub, or one fetched whole. It saves only the parsing and hashing of unchanged bytes |
| **Parse all, and compare with what passed before** | Chosen. There is one path, and a patch is still no part of any check |

The checker keeps its last state tree and hashes the entries that differ. A witness is a list of entries at the places where some witness differs. Heads are remembered for each log, so busy logs no longer push out
quiet ones. A witness with another roster, or other forks, is still checked whole.

## Measurements

`ProofBench`, thread CPU in ms, the median of 15 proofs, one run each on a busy machine.

| Units; records a second; time between proofs | New heads | Patch, kB | Before | After | With no new head: before | After |
|---|---|---|---|---|---|---|
| 900; 20,000; 0.2 s | 661 | 291 | 50 | 46 | 18 | 16 |
| 10,000 of 15,000; 1,000; 1 s | 720 | 125 | 66 | 40 | 44 | 17 |
| The same; 22,000; 0.6 s | 4,955 | 952 | 320 | 251 | 86 | 43 |

Beside one real hub in the crowd, the checker's work apart from heads fell from about 180 ms a second to 75. Heads stayed near 300.

**The target of 150 kB for a patch holds at 1,000 records a second, and no full proof can meet it at 22,000.** The new signatures of 0.6 s are 317 kB by themselves.

`KeptCheckerTest` was written first, and passed on the old checker. It compares the roll call with a naive one under forks and missing logs, and gives a kept checker and a new one 1,200 patches with a flipped bit, each signed by the hub.

## The history checker

It added up every record of a hot sum for each answer. A record with no request id counts at every frontier that holds it, so each stretch is now added up once. Those with an id are still judged one by one, and nothing is shared with the product's merge.
This is a gain of the lab, and not of the product.
