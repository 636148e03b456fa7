# A trial of overrides and cancellations

The [new overrides](all-that-an-override-has-seen.md) and the [new audit](held-needs-evidence.md) were read afresh, and then tried on three real hubs: with a link, at a cut-off hub, with no hub, and after healing. There was no load, no browser and no restore.

**Found.** Each has a script that showed it, and that was right with its trigger left out.

- [An undo made goods](bugs/override-takes-goods-that-an-undo-never-returned.md). The model test never undoes a subtraction with no name.
- [A closure under `--read`, or in another spelling, was forgotten](bugs/override-forgets-closure-that-a-decision-read.md).
- [A mirror of other keys refused sound overrides](bugs/mirror-of-other-keys-stops-override.md). The model test asks only about keys in its mirror.
- [HELD past a late pending closure](bugs/audit-holds-override-past-late-pending-closure.md).

The audit also advised `--override` for an override, and no longer does.

**Right.** A day of takes, deliveries, a count, a closure and a `resolve` in a cut ended at the right sum. Of eight requests at once for 30 out of 100, three went. Cancellations stopped at a receipt, also in an erasable kind or at a cut-off hub, and a later receipt put the sum in doubt. A cancelled truck's request got 409.

**Refused, though the goods were there.** All these ask for `--despite`, and the reference lists them: any key after a decision that is sealed to others, until the mirror is renewed; a sum to which the unit has moved another's waybill; and a shared sum's newest named delivery or mended row.

**Not tried.** A late closure by a unit that was revoked after the override, and a denied receipt of a cancelled truck.

## The tests that those changes altered

| Test | As strict? |
|---|---|
| `OverrideTest`, own closures | Yes. They want the same verdicts, and now also the author and no value |
| `CancellationTest`, two replaced | Yes. They add a refusal, and want the same sums. A failed read with an override is left to the cases with no hub and a cut-off one |
| `RefsTest`, `CountCommandTest`, `MirroredOverrideTest` | Yes. They give a reason, and want the same sums |
| `AuditCommandTest` | Yes for the audit. Its no-go is now for an unreported road, not a closed one |
| `OwnRecordsTest.aRefTakesOnce…` | Yes for the sum. The retry is now refused before it reaches the merge |
| `OwnRecordsTest.anOverrideThatTakes…` and `decideWithNoLink` | Yes. They still want the same doubts |
| `MirrorModelTest` | No, on purpose: time may go back whenever an edition has more records. It still may not with the same ones, nor may records be lost |
