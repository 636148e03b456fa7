# What a correction saw

`resolve` corrects a sum by adding a difference. Two differences for one mistake make a new mistake, so a hub must
tell whether two corrections knew of each other. The options were weighed on paper.

| Option | Verdict |
|---|---|
| Pair those that supersede one record, or read the same answer | What 0.2 and the second rules had. It misses doubts that list no record: look-alike and overdrawn sums |
| Name a correction by how many came before it | Needs a new query. After three-way races, two that missed each other can have different counts |
| Have each supersede all earlier ones | Needs the same query, or the whole history of a busy key |
| Put each unit's last position in the correction | Chosen. It is a version vector, and the parts of the sum that `resolve` has read are just that |

The vector also settles a case that nobody had listed. If a correction saw an import, and someone then undoes the
import, the amount may be taken back twice, whether or not the import was in doubt.

## Forks

The vector has no roots, as a part has none. So an undo on one branch of a forked unit passed for seen by a
correction that had read further along another. The vector therefore has each unit's count of records too. If a
forked unit now has more up to that position, the correction is taken to have seen none of its corrections and
undos that still stand, unless the roots show that it did.

A correction [has the roots that it read](bugs/fork-hides-older-delivery.md) for that, and to tell which amounts it saw. By the counts alone, a unit on its
shorter branch [could have to resolve more than once](bugs/resolve-on-shorter-branch-leaves-doubt.md).

## The model

`StockModelTest` plays deliveries, imports, undos, takes, resolves and forking restores at three units, under two
spellings. It uses the real merge and the real `Settlement`, and no hubs. Each sum that is in no doubt must be the
true stock.

| Rules | Seeds | Wrong sums with no doubt |
|---|---|---|
| With the vector of positions | 8,000 | 9 |
| And the doubts of [look-alike sums](bugs/emptied-look-alike-hides-its-doubt.md) | 12,000 | 2, both on forks |
| And the counts | 60,000 | 0 |

At first a resolve in the model gave just what the records added up to. It then passed 1,000 seeds with the vector
taken out, since crossing resolves left other doubts behind. Now a count may find stock that is on no record. That
fails at seed 9 without the vector, and passes 30,000 seeds with it.

It also found that superseded records were compared by unit and position, which on a fork left a doubt after a
resolve. They are compared by id.
