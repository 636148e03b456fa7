# What a recovery keeps of the branch that it undoes

## The problem

The owner and the thief sign with one key, so the undone records are a mixture. 0.5.0 dropped them all but for levels and orders. That [took off a seal](bugs/recovery-takes-the-seal-off-a-kind.md),
and [lost keys](bugs/recovery-hides-records-from-later-readers.md).

## The rule

Each sort of change is judged by the worse of its two mistakes.

| Undone change | If it is kept, and was the thief's | If it is dropped, and was the owner's | So |
|---|---|---|---|
| A seal, or an erasable kind | A kind stays protected for no reason | Names are saved in the clear, for good | Kept |
| Fewer clear fields, or a dropped reader | One command mends it | A field leaks, or the reader opens what was sealed against him | Kept, from any record of the branch |
| A kind's earlier key | It opens what honest units sealed to it | Saved records open for nobody | Wrapped, and never used again |
| A new reader, or a wider grant | The thief reads or writes | One command mends it | Dropped, and named |
| A revocation, or a narrower grant | Saved records stop counting | One command mends it, before the submit | Dropped, and named |

The review had proposed a new key "for kept readers". That would have handed a reader whom the owner had dropped the very key that was made to shut him out, since the new key wraps it.

Hubs take a change record by record, and the rotation is what sets the other branches aside. So the protections come before it. The model checks every prefix.

One method now gives a kind its new key after a rotation, a recovery, a fork or a reader's revocation. It asks whether the present key is wrapped for the present authority and recovery key.

## What a recovery has not seen

The guards cover saved changes, at hubs that still exist. A seal can also lie [at a cut-off hub](bugs/recovery-drops-seal-that-a-unit-has-used.md), or
[at a unit alone](bugs/restore-with-recovery-wipes-units-seal.md) once every hub is lost. The authority cannot keep what it has not seen, so the node must, and must say so.

| Option | Verdict |
|---|---|
| The unit goes on sealing to the undone branch's key | No. That key may be a thief's, and the replaced key opens it in any case |
| The unit seals to the new authority's own key | No. A reader could be let in only by being given that key |
| `join` refuses the new roster | No. It covers one way of four, and stops the unit's other kinds |
| Hubs pass on an outranked branch that only protects | No. It would open the saved record with no step, but the replaced key could then go on adding branches |
| A hub that has such a branch counts for nothing, as it does for an order | No. Its copy is whole, and a thief's last seal, or an upgrade after an old recovery, would stop every hub. It says so, and is not safe to stop |
| The change that mends it carries the undone branch to the hubs | No. The next change to the same file drops it, and `submit` could take it for an interim roster |
| **The node keeps the branch in a file, and a unit refuses that kind alone until `resolve-fork` has seen it** | Chosen. Forks had that refusal already, so one file now serves both, with signatures |

The new authority cannot open the undone key, so readers find it only on the undone branch. Once that is named, hubs take it from the unit, or from `ingest`.

The random test failed on all of its 60 new seeds before, and passes on them now. Its unit takes each roster by `join`, whole, or a record at a time.
Reading showed that the old file of a fork's branches was read only for an export, so a restart forgot them.

## An owner's way back

A recovery may have undone the owner's own enrolment or change of hubs.

| Option | Verdict |
|---|---|
| Enrol the units again, revoked at 0 | No force is needed, but their records stop counting with no stop to make the owner think |
| A second recovery that signs two rotations, to outrank the first | It needs the recovery key again, and a way to name a branch |
| **`resolve-fork --keep ROOT` repeats the rotation on that branch** | Chosen. A rotation signs only the keys before it, so it is valid there. The two branches then have one chain, and the fork is an ordinary one |

If that branch made a new key for a kind, the new authority cannot open it. The kind's readers can, and another recovery passes it on.
