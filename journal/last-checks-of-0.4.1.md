# The last checks of 0.4.1

All ran on one machine of 32 cores, most of them beside other work.

## Clients' histories

An independent checker recorded what clients sent and got back from real processes. No run lost a saved record or gave a wrong answer.
Builds `0ba21ddf3` and `34e2f9c74` have the same product.

| Story | Build | Records acknowledged | Result |
|---|---|---|---|
| 12 of 20 hubs destroyed, seed 41 | `0ba21ddf3` | 47,546 | **Failed**, at a load of over 300: eight final reads were provisional or unanswered |
| The same, at a load of about 100 | `34e2f9c74` | 10,552 | Pass |
| The same with seed 42 and a lower rate | `0ba21ddf3` | 9,724 | Pass |
| Forked units and cuts, seed 63 | `0ba21ddf3` | 190,380 | **Failed**, at a load of over 300: the hubs were not all `complete` together within 200 s |
| The same, at a load of about 100 | `34e2f9c74` | 53,915 | Pass |
| The same with a lighter load of records | `0ba21ddf3` | 45,571 | Pass |
| Changes of hubs, and retired hubs that return | `0ba21ddf3` | 139,300 | Pass. An earlier, slow run was ended unjudged |
| Hubs upgraded one at a time from 0.4.0 | `0ba21ddf3` | 105,285 | Pass |
| The same from 0.3 | `0ba21ddf3` | 125,038 | Pass, but for the unconfirmed goes of dispatchers of 0.3 |

Neither failure was traced, so a lack of CPU is only their likely cause. In the upgrades, no unit's saving paused for more than 3.2 s.

## Seeds

These ran with `--erasing --granting --attaching`. The aim was 20,000 on the last build.

| Build | Seeds | Failed |
|---|---|---|
| `ac3f03ee7` | 5,100 | One, by [a key that outlived its erasure](bugs/wiped-hub-keeps-key-after-failed-syncs.md), since fixed |
| `bf51e0beb` | 5,000 | One, by [a hand-over that did not end](bugs/returned-hub-is-awaited-for-ever.md), since fixed |
| `34e2f9c74` | 1,000 | One, by [another such hand-over](bugs/hand-over-waits-after-old-disks.md), which stayed open in 0.4.1 |

## What the last fixes taught

Most new bugs were in the importer's rules for undone and skipped rows, and in the merge's rule for deliveries that two writers change. Each went through two or three rounds of fixing and testing,
and each test found a fault that the fix before had made: first a wrong sum, then mostly a needless doubt or refusal. The random stories had checked only that no sum is wrong in silence.
They should also demand that nothing unrelated is put in doubt.

Two fixes were undone because they did more harm than their bugs: one [lost a photo](bugs/change-after-forced-one-frees-needed-share.md), and one [made two releases disagree on a quota](bugs/late-encryption-overruns-quota.md).
