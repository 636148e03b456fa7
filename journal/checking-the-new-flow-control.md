# Checking the new flow control

Release 0.5 replaces the hubs' flow control, the pacer and the units' failover, and changes imports, overrides and the query version.
Did any promise break on real processes? The black-box checker of [the earlier checks](independent-check-of-0.4.md) was run again, by a reader who wrote none of those changes.
It is kept outside the repository. It starts real hubs and four units in network namespaces, draws faults, and judges what clients sent and got.

No judged run lost a saved record or gave a wrong answer. They found one wrong error message in the importer, and one fault in the checker.
The runs were few, short and slow, so they say little about rare faults and nothing about the peak.

## The promises

| Subject | Promise, from the brief and [the guarantees](../spec/guarantees.md) | The checker's names |
|---|---|---|
| Saving | A saved record, decision, count, import or file survives `f` lost hubs and `b` old disks. With 20 hubs, it survives any 12 | `survives`, `file_lost` |
| Saving | A record has one place, in its unit's order. A refused one has none. A restored unit that has flushed does not fork | `once`, `order`, `invented`, `ids`, `restore_forks` |
| Accepting | A hub that is cut off accepts writes, and answers `provisional` | `cut_off`, `label` |
| Proving | A `complete` read, feed page, short proof or go has all that was saved before it, and the hub can serve it | `complete`, `short`, `feed_*`, `holds`, `goes_back` |
| Proving | One frontier has one root and one answer, which the merge rules give. An outsider can verify it, and no false answer is confirmed | `same_answer`, `merge`, `question`, `proof`, `confirmed` |
| Deciding | A go has the stock, a ref takes once, and a count or import gives its value or a doubt | `go`, `take*`, `stocktake` |
| Privacy | No disk has a hidden value, and erased keys are gone | `sealed`, `erased`, `keys` |
| Recovery | After the faults end, every hub is `complete` and every unit saves, with no help. No process exits. A forced change is declared | `recovers`, `stays_up`, `declared` |

## The runs

The machine has 32 cores, and ran other tests throughout. The first four runs were pinned to 4 cores, and the rest to 12, which they shared with those tests.
Load is the machine's load average at the start and the end. The rate is what was offered, and units saved less.

| Commit | Seed | Options | Cluster | Load | Acknowledged | Faults | Slowest recovery | Verdict |
|---|---|---|---|---|---|---|---|---|
| `f54eb13e` | 5101 | `--seconds 40 --rate 500 --checker` | 8 hubs | 99, 137 | 26,409 | 3 | 21 s | **Failed** as `harness`. Passes when judged again |
| `f54eb13e` | 5102 | `--seconds 90 --rate 500 --checker` | 7 hubs, 15 ms | 135, 144 | | 2 | 26 s | **Hung**, and was ended unjudged |
| `f54eb13e` | 5103 | `--seconds 90 --rate 500 --checker --disks --clocks` | 9 hubs | 106, 93 | 66,560 | 6 | 91 s | Pass |
| `435293e8` | 5104 | `--seconds 90 --rate 500` | 9 hubs | 72, 79 | 71,689 | 8 | 63 s | Pass |
| `b6249c49` | 5105 | `--seconds 90 --rate 500 --checker --disks --clocks` | 7 hubs, 15 ms | 207, 197 | 38,282 | 19 | 9 s | **Failed** as `question`. Passes when judged again |
| `b6249c49` | 5106 | `--story twelve_lost --rate 300 --checker` | 20 hubs | 197, 188 | 14,880 | 3 | 26 s | Pass |
| `b6249c49` | 5107 | `--seconds 90 --rate 2000 --checker` | 9 hubs | 184, 37 | 164,382 | 15 | 12 s | Pass |

"15 ms" is the delay each way, with 0.5% loss. No seed was run twice. "Judged again" means the same history, after the checker was mended.

### The failures

- **5101: the setup.** `--checker` was given a copy of `checker/` that was made with `cp -r`, so the symbolic link `merge/folds.txt` led nowhere. Use `cp -rL`.
- **5102: the setup.** The checker stops a node to copy its folder, and waits until it has stopped. The shell that had started the run in the background ended at about that moment.
  The kernel sends `SIGCONT` to an orphaned process group that has a stopped member, so the checker waited for ever. A short script showed the same with `sleep`. Start runs with `setsid`.
- **5105: the checker.** Nine answers about the sealed kind differed from the JavaScript checker's. Hubs gave the doubt `two_ops` on a sealed `set` beside a sum, as the manual has said since query version 2.
  The first guess was a slip in version 3. But `oracle.mjs` gave that checker no version, so it judged by the rules of version 1. That call was already wrong for 0.4.1.
  With the version given, all 452 questions agree, and so do those of 5101, 5103 and 5106.

### Slow recoveries

Seed 5103 came near the checker's 90 s of patience twice: 84 s at the start, before any fault, and 91 s after pauses. It passed because the limit is tested only after a poll that fails.
A recovery needs all nine hubs to give a fresh `complete` read in one poll. In the second wait, 91 of 99 such reads were `complete`, and units saved throughout.
With 12 cores, no recovery took over 26 s. So a lack of CPU is the likely cause, but 0.4.1 was not run beside it.

### A fault in the importer

In 5104, two units imported the first version of the sheet `north` at the same time, both with a hub. One was refused:

```text
The name north looks like that of import ae4cd92723482499b1153bb1 (the sheet north). Both would count. Nothing was written.
If it is the same sheet, spell it the same. If not, give --separate.
```

The refusal is safe, but the advice is wrong, since the import only needs to be run again. By the code, `ImportPlanner.firstVersionOf` asks the hub a second time, finds the version that
has arrived meanwhile, and takes an equal name for a look-alike. It was seen once, and had no test or fix at `b6249c49`.

## What the checker needed

No limit, workload or seed was changed.

| File | Change | Why |
|---|---|---|
| `clerks.py`, `Clerks.ask` | If an import gets a 409 with `accept`, send it once more with `accept=CODE`, to the same hub. Record the second reply | An edited sheet must be accepted |
| `check_ledger.py` | Add 409 to both tuples `(400, 403, 503)` | The code is refused if another unit has changed the sheet meanwhile. Such an import must write nothing |
| `oracle.mjs`, `recompute` | Parse each query first, and answer it from `new Records(held, roster, query.version)`, keeping one for each version | The fault that 5105 showed |

Level 0.5, decisions of version 6 and query version 3 needed nothing in the Python code: it skips the genesis's key and the decision's version, and values are as before.
Its clients never override, so they need no `--despite`.

### It can still fail

`doctor.py` spoils a history in 44 ways. On that of 5101, the checker caught 43, and **missed** the shelf that is not as it was counted.
The doctor keeps only about 400 reads, and just one of those could be compared with a known value. With all reads, the same spoiling gives four cases of `stocktake`.
That was before the change to `oracle.mjs`. A second pass, on 5105, was ended for lack of time after 29 spoilt histories, all caught. It had not reached the two that use `oracle.mjs`.

## Not checked

- **A hub and a unit cut off together.** No seed drew `isolate`, so `cut_off` judged nothing. In 5107, a unit was cut off while the roster was forked. It had records `accepted` about 4 s later, and saved once the fork was resolved.
- **Revocations, twin hubs and full disks.** No seed drew them. Two units were restored, but neither gave `restore_forks` a case to judge.
- **How long records wait.** The checker allows 90 s, and [the judge of waits](judge-of-waits.md) has the real limits.
- Overload, thin links, NAT, large records in parts, lying hubs, overrides, phones, and clusters that still have nodes of 0.4.1.
