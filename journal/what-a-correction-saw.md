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

The vector has no roots, as a part has none. So a correction on one branch of a forked unit can pass for seen by
one that read further along another branch. The older pairings still apply there.
