# A trial of mirrors and pouches

A tester who had read only the manual used both for half an hour, on clusters of three to seven real hubs. A unit with no link ran in an empty network namespace.

## What it found

| Harm | Bug | |
|---|---|---|
| Loss | [A link on a stick zeroes a file elsewhere](bugs/link-on-a-stick-zeroes-a-file.md) | Fixed |
| Older answer | [Hubs whose clocks were fast freeze a mirror](bugs/fast-hubs-freeze-a-mirror.md) | Fixed |
| Leak | [A renewal teaches the unit no roster](bugs/renewal-teaches-no-roster.md) | Fixed |
| Misleading | [A revoked writer](bugs/mirror-silent-on-revoked-writer.md), [unsaved files](bugs/status-hides-unsaved-files.md) and [unchecked decisions](bugs/checker-passes-unchecked-decisions.md) went unmentioned | Fixed |
| A wasted trip | [A full stick](bugs/full-stick-cannot-be-delivered.md), [a copy of the unit](bugs/copy-of-a-unit-deletes-receipts.md), [a revoked token](bugs/put-orders-with-a-revoked-token.md) | Fixed |
| Delay | [A full unit](bugs/full-unit-cannot-fill-a-pouch.md), [an erased record's file](bugs/erased-file-stays-in-a-pouch.md) | Open |

Most lay where the model tests have no such thing: a memory disk has no links and was never full, hubs' clocks were only ever slow, and a restored unit's twin never came back.

## What held

Nothing was called saved that was not, and no record counted twice. These all did as the manual says:

- Old, repeated, cut and altered pouches, and two commands on one stick at once.
- Kills in each of the three steps, with 150,012 records.
- Nine copies of a unit, of which the ninth was refused. Restores, quotas, late sealing, erasure, and invitations that were used twice or late.
- Too few hubs, new and retired hubs, and a declared loss.
- Mirrors of 12,000 keys and of odd keys, damaged ones, and units whose clocks were up to 400 days off.

Two random runs of seven minutes each made 603 steps of appends, kills, copies and damage on three sticks. After each `take`, the mirror's sum and the unmerged reports added up to what the unit had written, and hubs had all that it called saved.
A third, short run raised alarms because its unit already had two records on other keys, which the script did not allow for.

Lying hubs and a forked roster were not tried. `submit` refused to make the fork.

## Left as it is

- After `mirror --remove`, a new mirror takes an old pouch's edition, under that edition's true time.
- A unit's own correction under another key is not listed beside the value that it supersedes.
- `count --seen` refuses a mirror's proof with no hub, so a depot with no link cannot count from it.

## A wrong guess

An erasable value seemed to show in the clear under `unmerged`. That unit had never heard that the kind was erasable, so the record was plain. Asking why it had not heard led to the third bug above.

## Afterwards

Each script was run again on the mended build. Seven of the nine fixes were also undone, and their tests then failed. The other two, the revoked token at `put` and the checker's exit code, differ before and after in their scripts.
On a stick with no free block at all, records are saved and their receipts come back, but the roster may not fit. `deliver` then says so, and exits with 1.

A second reading of the unit's side of both features, and of the hub's route, found the linked folder and no logic worth merging.
