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

## An owner's way back

A recovery may have undone the owner's own enrolment or change of hubs.

| Option | Verdict |
|---|---|
| Enrol the units again, revoked at 0 | No force is needed, but their records stop counting with no stop to make the owner think |
| A second recovery that signs two rotations, to outrank the first | It needs the recovery key again, and a way to name a branch |
| **`resolve-fork --keep ROOT` repeats the rotation on that branch** | Chosen. A rotation signs only the keys before it, so it is valid there. The two branches then have one chain, and the fork is an ordinary one |

If that branch made a new key for a kind, the new authority cannot open it. The kind's readers can, and another recovery passes it on.
