# One rule for the hand-over, and a model that checks it

## The problem

At 5585499 every known loss of a saved record came from a change of the roster, and three ordinary sequences stopped a healthy
cluster for good. 100,000 simulated seeds had missed them all. The simulator changed a few hubs at a time, left the retired ones
running until the very end, forked only on an edit that changed nothing, and stopped judging reads once it had forked.

| Sequence | What happened | The special case behind it |
|---|---|---|
| Replace the hubs, stop the old ones, replace them again | Nothing saved or proved again | A new hub could follow only hubs of the *last* epoch, and otherwise waited for those of epoch 0 |
| Hand over, restart, and undo an unrelated edit | The same | A hub whose roster at settling was abandoned fell back to epoch 0 |
| Undo a change of hubs, or an enrolment | `complete` without saved records, and no mark | The kept branch knew nothing of the other's epochs |
| Revoke early, replace the hubs, move the cut-off up | `complete` without saved records | The hand-over shared claim 2's excuse for revoked logs |

## The rule

*A hub counts in an epoch only once it holds all that may have been saved in any earlier epoch, on any branch, or the authority has
declared the loss.* `HandOverRule` is the part about one branch. A hub may settle in any later epoch `e`, and not only in the last, on
the word of `b + 1` hubs of `e`. The part about branches is `Roster.undoes`: while the roster is forked, or the chosen branch undoes
another, the hub is settled nowhere, and says so with the epoch -1 that the format already allowed. No signed format changed.

## Options for an undone change of hubs

| Option | Why not |
|---|---|
| Hand over from the abandoned epochs, as from any other | Their hubs are not on the kept roster, and their ids may belong to other keys there. Links, inventories and echoes all go by id, so each would need a second naming, for an event that is rare twice over. Reasoned, not built |
| Let `Roster.choose` refuse such a branch | Proofs that 0.1 wrote would stop being valid |
| Only make `resolve-fork` ask for `--force` | A change that 0.1 signed, or one that comes by `ingest`, would still lose records in silence |
| **`resolve-fork` asks for `--force`, and hubs do not count without it** | Chosen |

The price is a mark on every later proof even if the abandoned change never took effect. We could not tell that case apart without
asking hubs that may be gone. Enrolments are cheaper: a unit's id is its place and its key, so if only one branch enrolled units, signing
the same records again keeps the ids, and nothing is lost. `resolve-fork` does that, and keeps revocations too. The record that picks the
branch comes last, since a hub may get a change's records one at a time.

At first the abandoned branch's own hubs were simply forgotten. No hub linked with them again, so if the fork and its end arrived
together they never heard of either, and went on proving themselves complete. `resolve-fork --force` now enrols them on the kept branch,
with the ids that they had, and retires them in the next record. All that exists for retired hubs then applies: they are told, and their
records are fetched. It cannot be done if both branches added hubs.

## The model

We weighed Spin against an explorer in Java. A Promela model would be a second statement of the rule, free to drift from the first.
So the rule was given a three-method view of its evidence, and `HandOverModel` runs that very class, with real rosters and standings,
through every state of a small cluster. It needs no tool in CI. Every step only adds something, so a stall is simply a last state in which
a hub does not count.

| Story | Hubs, `f`, `b` | States |
|---|---|---|
| Replaced twice, retired hubs stopped | 2,0,0; 2,1,0 | 18,424; 61,740 |
| Replaced, with a lost disk | 2,1,0; 3,1,0; 4,1,1 | 1,159; 9,688; 6,998 |
| An edit undone after a change | 2,1,0 | 479,325 |
| A change undone | 2,0,0; 2,1,0; 3,0,1 | 10,341; 28,674; 28,674 |
| An enrolment undone | 3,1,0; 4,0,1 | 990; 990 |
| Hubs changed on both branches, one inventory late | 2,1,0 | 752,157 |
| A forked unit, whose cut-off moves to one branch | 2,0,0; 2,1,0 | 5,854; 33,544 |

Larger ones passed once and are too slow to keep: replaced twice at 3,1,0 (1,214,473 states), and a change undone at 3,1,0 (752,643).
Two new hubs on each of two branches, with a late inventory, did not finish in three minutes. The model leaves out links, loss notices and
damage, which the simulator has.

Each old special case, put back alone, is refuted in nine steps or fewer. The model also confirmed a fifth that we had suspected on paper
and nobody had reported. A hub that had seen a fork still counted among the `W` that hold a change. With `R` at most half of the hubs, as
at 20 by default, **both branches could finish their hand-overs**, and each then proved itself complete without the other's records. With
such hubs left out, only one branch can ever take over. So claim 2 no longer assumes an unforked roster, and the simulator judges reads
right through a fork.

## The simulator

A third of the small seeds now have three short rounds in place of one long one. Each begins with a replacement, a fork from an old copy
of the authority, a cut-off under a slow hand-over, or rot in the roster, and ends with the retired hubs off. A third of forks are
resolved as 0.1 did it. On the code of 5585499, **42 of seeds 1 to 200 fail**: 35 stall, 3 lose a saved record, and in 4 a hub of an
abandoned branch signs a proof that no checker takes, or throws.

What each fix gains by itself: its flaw was put back alone, and seeds 1 to 198 were run.

| Flaw | Seeds that fail |
|---|---|
| Only hubs of the last epoch are followed | 24 |
| Rot in the roster is a loss | 14 |
| An abandoned roster means epoch 0 | 2 |
| An undone change is ignored | 2 |
| A reused id keeps its old counter | 1 |
| Revoked logs are skipped | 0, then 1 |

The last was hidden by another fix: links with retired hubs now last 10 s longer, which was enough to fetch the rest. So half of the
rounds now stop the retired hubs in the midst of the faults, as soon as `submit` would allow it. The thin rows rest on `HandOverTest`,
whose cases each fail with their flaw put back.

It found one fault that has nothing to do with the roster (seeds 1526 and 2292). A hub with an empty disk never fetched one log. We first
suspected the two roster branches, which were equally long. In truth a donor had declined that log once, and the refusal expired by a
timer that began at 0, on a monotonic clock that was below zero.

Two more of about 11,000 seeds failed. In 9057 the kept branch had been forced long before, so every answer declared a loss, and the judge was
wrong to expect the other branch's records. But it showed that `resolve-fork` would then have asked for no records to expect, and now it
does. In 11762 the final audit was the first to read damage that stops a hub. That hub must now recover, and is audited again.

Seed 41484 already passed at 5585499. Its cause is in [late loss notices](late-loss-notices.md), and `LossTest` scripts it.

## The smaller faults

- **Rot in the roster** made a hub lost, so one bit at four of seven hubs stopped the cluster. A hub now mends it from its folder or its
  memory. Otherwise it notes the ends that it had, cuts the log back, and counts for nothing until peers have given those back. Running on
  with a hole in the log would have put a special case into everything that reads the roster.
- **One bout of damage** used a loss notice for each log, and 32 retire a hub. A hub that is lost already has signed nothing since, so it
  needs no second notice. It also believed the sizes in a report without checking them against the signed root.
- **A hub's id passes to another key** when its branch is abandoned. Peers kept the old key's counter, and dropped the new one's inventories.
- **A retired hub never heard** that the hand-over was done, since a hub dropped that link in the step in which it settled. It now waits
  10 s. Keeping such links for good would leave a stolen hub able to spend the others' time.
- **Of two copies of one hub, the stray won half the time.** A run's number now begins with its starting time, so the newcomer gives way.
  A wrong clock changes only which of them does.

## Left as it is

Hubs that a forced change retires, and that hear nothing of it, go on saving and proving among themselves, and must be stopped. A
revoked log lists at most eight branches, and a hand-over carries only those. A unit still needs a new key if a declared loss took records that no hub,
backup or outbox has: see [forced changes](forced-changes.md).

## 100,000 seeds

Seeds 1 to 100,000 ran at `512ee7a`, 41484 among them, and one failed. In 83927 a fork of the roster undid every hub that held a record, the authority
declared the loss, and the record was later brought back. The judge then held it against a proof whose evidence was from before that. The guarantees exempt such
a record, so the judge was mended, and still holds that proof to every record that was safe when the change was forced. The other seeds were not run again.
