# An independent check of the field features

Release 0.5 adds short decisions, mirrors, pouches, invitations and changes of the authority's key. Each has tests of its own, but most bugs of 0.4 lay where features met.
So a model that wrote none of them listed their promises from the brief and the manual, ran them all in one cluster of real processes, and judged what clients sent and got.

No judged run lost a saved record or gave a wrong answer. Reading the mirror's code against the list found two broken promises, which tests confirmed. Both are fixed:
[a mirror stayed on a thief's roster](bugs/mirror-stays-on-the-thiefs-roster.md), and [a mirror outlived its token's key](bugs/mirror-outlives-its-tokens-key.md).
The runs missed both. Their recoveries were forced, which made the roster longer than the thief's, and the judge has no rule for the second. They were few and slow, so they say little about rare faults.

## The promises

| Subject | Promise | The judge's names |
|---|---|---|
| Saving | A saved record, decision or file survives `f` lost hubs, and any 12 of 20. It has one place, in its unit's order | `survives`, `once`, `order`, `invented`, `same_log` |
| Proving | A `complete` read has all that was saved before it, and a `provisional` one all before its `complete_as_of`. One root has one answer, which is the merge. An outsider can check a short proof | `complete`, `merge`, `same_answer`, `proof` |
| Cuts | A cut-off hub saves nothing, and its fresh reads are `provisional` | `saved_in_cut`, `label` |
| Deciding | A go is confirmed, heeds every saved report, and has the stock. A ref takes once. `audit` lists every decision, and finds each valid | `go`, `confirmed`, `stock`, `take`, `take_twice`, `audit` |
| Mirrors | Answers are the merge's as of their time, are `provisional`, never go back, and list the unit's own later reports. No go comes from one. It is renewed | `mirror_*`, `unmerged`, and those of proving |
| Pouches | `Saved` means the same. The carrier reads nothing. A lost, old, damaged or repeated pouch does no harm | `carrier_reads`, and those of saving |
| Invitations | A second device is refused, by pouch too, and `status` names it. Two on either side of a cut are both let in. An unused one outlasts a change of keys or hubs | `invitation` |
| Keys | The old key's tokens and changes end, and earlier proofs verify. A recovery undoes the thief's revocation and his unit | `old_key`, `thief_counts`, `counts` |
| Recovery | After the faults, every hub is `complete` and every unit saves. No process exits | `recovers`, `stays_up` |

## The method

The scripts are kept outside the repository. They use only the `muster` command, the HTTP APIs and the JavaScript checker.

| Script | Does |
|---|---|
| `field.py MUSTER FOLDER STORY SEED` | Installs a cluster by [the manual](../docs/guide/4-installing.md), plays a story, and writes `history.jsonl`. It needs root, `nft` and Node |
| `network.py` | Gives each node a network namespace, and cuts links. It is that of [the earlier checker](checking-the-new-flow-control.md) |
| `judge.py HISTORY [--doctor]` | Gives the verdict. With `--doctor`, it also spoils the history in 17 ways, and each must break the promise that it names |
| `sims.sh MUSTER FIRST SECONDS` | Plays batches of 25 seeds of the fault simulator, in each mode in turn |

Four invited units add to one shared sum, fill a depot each, and number their reports on a key of their own. So each answer names a prefix of each log, which the judge works out again from the final logs.
Each unit also decides and takes stock, through a cluster token. Three in ten decisions are traps: they require another unit's number to be below one that is known to be saved. One in five repeats a ref.
Three units keep mirrors. One of them, the depot, never has a link, and lives by pouches. Those are drawn to be lost, damaged, old, or killed during delivery.

Meanwhile one fault follows another: a hub is killed, paused, cut off with a unit, wiped, or given an old `data/` or an old folder, or a unit is killed.

| Story | Hubs | Events |
|---|---|---|
| `revoker` | 7, `f` 2, `b` 1 | A used invitation comes again. Another comes on both sides of a cut. The key is rotated while a hub is cut off. A thief revokes a unit and invites his own, and the owner recovers |
| `rotator` | The same | The rotation. The thief also rotates the key to one of his own |
| `depot` | The same | The rotation. The thief revokes the depot |
| `twelve` | 20, `f` 12, `b` 1 | Five hubs are cut off while the rest save, by pouch too. Twelve of the rest and a unit are destroyed. The eight prove alone, and then take over by force |

## The runs

All are of `60c0b23f`, before the fixes. They shared four cores with each other, the simulator and other tests, at load averages of 70 to 500. Seed 6, and the ends of 3 and 5, had 16 cores. So they say nothing about speed. Seed 1 was started twice, since its hubs first got a heap that was too small to start. No other was.

| Seed | Story | Saved, and by pouch | Reads, and of mirrors | Goes; traps | Faults | Slowest recovery | Verdict |
|---|---|---|---|---|---|---|---|
| 1 | `revoker` | | | | | 10 s | **Not judged.** The script's `roster revoke` lacked `--hub`. `mirror_renews` had **failed** |
| 2 | `depot`, with the invitations | | | | | 14 s | **Not judged.** Stopped, since it had the same mistake. `invitation` had **failed** |
| 3 | `revoker` | 58,707; 2,108 | 2,163; 1,664 | 189; 214 | 21 | 20 s | Pass |
| 4 | `rotator` | 40,964; 1,672 | 1,908; 1,369 | 70; 115 | 14 | 103 s | **Failed**, by two mistakes of the checker |
| 5 | `twelve` | 9,360; 276 | 1,166; 370 | 44; 29 | 2 | 9 s | **Failed**, by one of those |
| 6 | `depot` | 24,035; 205 | 1,279; 449 | 88; 78 | 13 | 6 s | Pass |

In seed 5 the eight survivors were `complete` within 3 s. The JavaScript checker passed all 359 short proofs, and `audit` all 947 decisions.
The 103 s of seed 4 came at a load average of 390, with all units just restarted. The limit is 120 s. A lack of CPU is the likely cause, but it was not traced.

### The failures, and what changed in the checker

- **Seed 1.** The depot's mirror was not renewed within 90 s of the rotation, but after 97 s. Each pouch command took 10 to 25 s, and the driver had drawn an old stick. The check now makes one trip itself, and then waits its 90 s.
- **Seed 2.** Just after both devices had saved, one hub's `status` did not yet list their invitation as `shared`. All six hubs that answered did when asked again, under a minute later. The manual gives no time, and the check now waits 30 s.
- **Seed 4.** The judge added up records that a writer had sent again under one `id`, which the manual says are `repeat`. It now demands that state of exactly those, and the same history breaks nothing more than the next item.
- **Seeds 4 and 5.** The script asked for a full audit of a proof from `format=short`, which the manual says is not possible. Both files pass `verify`, and that is what it now asks. A mirror's proof passed the full audit in seed 3.
- The outer timeouts of seeds 3 to 5, of 900 and 1,000 s, were lifted while they ran. Seed 3 took 1,015 s.

On the history of seed 4, the judge caught all 17 spoilings.

### The simulator

`muster sim --seeds` passed all 500 seeds from 61400001, in batches of 25 that were plain, `--erasing`, `--granting` and `--attaching` in turn. One batch was stopped to free the cores, and played again.

## The manual

| Where | Finding |
|---|---|
| `authority.md` | It said that a recovery key named before the nodes join needs no `submit`. A hub that joins by its `NAME.hubkey` has only the first record. Mended |
| `installing.md` | Its steps never named a recovery key, which `authority.md` says to do first. Mended |
| `authority.md` | It did not say that each mirror needs its new token by hand. Mended |
| `muster keygen SAFE` | It advises `roster add` and `join`, which is wrong for a recovery key |
| A mirror whose token has ended | The unit's log advises sending an `Authorization` header, where the operator needs `muster mirror --hub` |
| `roster recover --keep N --dry-run` | If the thief enrolled a unit, it exits with 2 until `--force` is given. It then advises keeping the thief's branch "if you can" |
| `roster submit` of a forced recovery | It exited with 0 while it said "The hand-over is NOT done", and spoke of retired hubs where there were none |
| `MUSTER_JAVA_OPTIONS=-Xmx…` | Below 576 MiB a hub does not start, and with `-Xmx1500m` nor does `muster sim`. The JVM's message for the latter blames the AOT cache |

## Not exercised

- Lying hubs, thin or lossy links, NAT, wrong clocks, full or rotten disks, and high rates. The simulator has some of these, but no mirrors or pouches.
- Sealed and erased kinds, grants, overrides, cancellations, imports, passphrases, pins, expired invitations, `muster install`, and units restored from backups.
- A thief who changes the hubs or erases, or who signs on a cut-off side while the owner recovers.
- That a cut-off hub accepts writes in time. Accepted records were only counted.
- The two fixes on separate processes. Their tests use real hubs in one process.
- The earlier checker, with its wider model of the merge, was not run again.
