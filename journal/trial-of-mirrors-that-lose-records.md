# A trial of the last fixes to mirrors and audits

It ran for about a quarter of an hour on commit be3213756, with one to three real hubs. There was no load, and no history was checked.

## Mirrors

Two hubs could lose one. One was down while a unit wrote at the other, and a mirror was renewed there. That hub was then killed, and the first came back.
The ten minutes of waiting were skipped by setting every clock ahead, except in one run of the first find, which waited.

The mirror went on, doubted the key and refused an override after a lost closure, a lost count, a lost correction to 0 and two lost rival waybills. It did not doubt a key that the lost records left alone.

Two cases made it forget:

- A lost unit was restored from a backup and wrote one note. The doubt ended, and an override passed the closed road, in three runs of three. Only the sizes of logs are compared.
- A lost version of a ledger had dropped another unit's load of 500. When that unit entered 1 more, the doubt ended, and an override took 100 of what had been 10, in two runs of two.

Each passed in one run without its trigger. In one run the mirror also dropped a doubt that a lost record had raised without changing the sum.

`MirrorModelTest` was read, and not run. After ten minutes it now lets any log shrink. Its separate check of what was saved before the edition's time still guards saved records.
It does not look for the new doubt. `MirrorLossTest` does, but has no restored unit, and no lost withdrawal from a sum.

## Audits

A go and a go on one hub's word passed an audit after a rotation, a recovery and a resolved fork, in one run each. An override on the fork's lost branch was still checked.
An override at a cut-off hub with an unsaved change of the roster was not checked once a rotation or a recovery had left that change out, even at that hub. It had been "unknown" before, with the same exit code.

## Imports and refs

These held in one run each: an issue that cites a take in another spelling, a row that cites an included waybill exactly or by its number, a retry after another unit's cancellation, and a retry under a bare number. A full audit agreed with the hub.

A receipt with `WB 8821` in its column `waybill` was added with no doubt on top of a count that included `WB-8821`, and likewise beside a form. Release 0.5.0 does that too.

## Not tried

- A failed read of a mirror's file on a real disk, and the proofs that a mirror gives to outsiders. Both changes were only read.
- Lost records with pouches, protected kinds or a lying hub, and the end of the doubt by revocation.
- Needless doubts from cancellations while an old edition is kept.
- An audit after `recover --keep`, from exports, or with the JavaScript checker.
- The audit's new comparison of repeated rows.
