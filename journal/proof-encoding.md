# How a proof is encoded

## The problem

Claim 2 needs, for 900 logs and 41 witnesses, evidence that the witness's entry is a prefix of the
frontier's, by hash. The targets are 400 KB and a 100 ms check.

## Options

| Option | Size | How known |
|---|---|---|
| Each witness's entries in full | 1.6 MB before any prefix proof | Arithmetic: 41 x 901 x 43 bytes |
| The same with a consistency proof for each that differs | 2.7 MB | The design's figure; not built |
| Sizes as deltas, one shared prefix proof for each log, no roots | 359 KB with 40 million records stored, 385 KB with 280 million | `ProofBench` |

The last is built. A log's tiles are cut at every size that some witness has, and folding them gives the
root at each cut. So no root is written at all: not the witnesses', the entry's or the head's. The
checker derives them, and the signatures fail if a tile is wrong. "Prefix by hash" is thus a property of
the encoding, and the checker has no comparison that could be made by size alone.

A log on which all witnesses agree gets one hash in place of its peaks.

## Where the bytes go

With no witnesses the proof is 148 KB: the roster and 900 heads. The 41 witnesses add 211 KB, of which
their inventories are about 10 KB; nearly all the rest is tiles and deltas. I aimed at 300 KB and missed.
A log with any cut needs all its peaks, about half of log2(size) hashes, since RFC 6962 hashes the
largest peak last and so every root needs every peak. That is also why the proof grows with the store.
The benchmark draws each witness's lag for each log independently, which should give more distinct cuts
than real bundles do; I have not measured that.

Left out, as too small for their complexity: deriving unit ids from the roster (4.5 KB) and head times as
deltas (about 5 KB).

## It grows with the spread of its witnesses

On overloaded machines the proof was 652 KB. To see why, I put a real store under a model of `peak.json`:
bundles every 20 ms that take 40 to 100 ms to arrive, inventories every 40 ms, and 2 million records
stored. Each hub could also be given a fixed lag, drawn up to a limit and mostly small. The model was a
scratch program. Its sizes are medians in KB, and hardly vary between proofs.

| Which inventory each hub gives | No lag | Up to 200 ms | Up to 800 ms |
|---|---|---|---|
| Its oldest that is fresh enough, as at first | 306 | 386 | 538 |
| Its newest that this hub covers (1a1f7d6) | 307 | 382 | 568 |
| The one whose number of records is nearest the median witness's | 306 | 376 | 508 |
| Nearest that of the witness four fifths of the way up (chosen) | 306 | 376 | 502 |
| Nearest the highest | 305 | 372 | 514 |

I was sure that the newest would win, as it is nearest the frontier, and shipped it for a quarter of an
hour. But lag alone costs only a logarithm. What costs a tile or two for each log is every *distinct* size,
so witnesses should be near each other and not near the frontier. One outlier is enough to show: when this
hub's own inventory was allowed to be 40 ms older than the rest, the first column rose to 322.

So the choice of witnesses is worth 7% at best, and the rest is in keeping hubs from lagging. Once they
mostly kept up, 44 real machines gave a median of 336 and 343 KB in two runs, with a p99 of 550.

## Why not 120 KB

With no witness at all the proof is 142 KB in that model. The 850 signatures are 54 KB, their roots 27 KB,
and most of the rest is the roster, whose keys are 31 KB. None of those compress, and each is needed to
check claim 1 from the cluster id alone.

| Idea | What it would give | Why not |
|---|---|---|
| Send a proof as a patch to the last one (`zstd --patch-from`, measured) | 177 KB if that is 0.2 s old, 208 KB if 1 s | It saves transfer and not size, and readers sit at the hub |
| Name the roster by its hash | About 50 KB less | The file no longer stands alone |
| Fold a log's peaks from the left, so that those which all cuts share are one hash | Up to about 100 KB less, by arithmetic | Logs would no longer be RFC 6962 trees |
| Compare witnesses by size alone | About 165 KB in all, by arithmetic | Wrong for a forked log |
| Have witnesses sign that they are covered by the prover's frontier | About 155 KB in all, by arithmetic | One more round trip for every fresh read |

## Time

Medians over six runs on a busy shared machine, before state roots shared their work
([sharing proofs](sharing-proofs.md)): building 8 to 13 ms, a warm check 54 to 77 ms (the slowest
single one 96 ms), a new checker 147 to 210 ms. By the costs of their parts, a warm check is mostly 41
state roots (0.5 ms each) and the changed heads' signatures; a new checker also validates 900 keys. The
checker remembers proofs by hash, so one more answer under the same proof costs 0.5 ms.

## Cases that the first sketch lacked

- **A prefix posing as a branch.** Nothing showed that two entries of a unit really differ. The writer now
  cuts the longer at the shorter's size, and the checker demands that cut. A cut-off gets a cut in the same
  way. These cuts are listed, so parsing needs no roster.
- **A witness that lacks a branch or a unit.** A delta of size + 1 means "no entry here".
- **A historical proof from a hub that was enrolled after that frontier.** Its key is not on the frontier's
  roster. The roster's records may go on to the authority's head, which signs them anyway.
- **A forked roster.** Branches can differ in cut-offs, so two hubs could answer differently at one
  frontier. `Roster.governing` picks one by a rule that depends on the frontier alone.
- **Cheap input, costly work.** A run of 2^18 zero deltas takes 5 bytes, so witnesses times entries has its
  own limit.

## Checks

A scratch Python checker, following `spec/formats.md` and sharing no code, got the same cluster id, state
root and as-of time from a file with a fork, a revocation, a change of hubs and an anchor. It had the same
author, and covered the accepting path only. `FormatTest` pins that file's hash. A minute of Jazzer on each
of the three targets (1.3, 2.3 and 3.6 million inputs) found nothing.
