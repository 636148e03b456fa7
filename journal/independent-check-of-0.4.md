# An independent check of release 0.4

Release 0.4 changes the records, the index, the feed, admission and the links at once, and each was tested by its
author. This check was made by someone who wrote none of it, from the manual. Real hubs and units ran under load and
faults, clients recorded what they sent and got, and the record was judged afterwards. The code was read only to
explain the first find.

It builds on the black-box checker of 0.2, which is kept outside the repository, as the additions are. That has 7 to 9
hubs (`f` 2, `b` 1) and 4 units, each in its own network namespace. A seed fixes the faults that are drawn, and not the
timing. The machine was overloaded throughout, with a load of 40 to 280 on 32 cores.

## The promises, and how each was judged

| Promise | Judged by |
|---|---|
| A saved record survives, once, in its unit's order | Every log is fetched from every hub at the end, and hashed again |
| `complete` has all that was saved before | Each proof is parsed, and compared with the acknowledgements |
| One frontier has one answer | Hubs are compared with each other, and with a model |
| A name counts once | Waybills are appended and imported many times at random units. The amounts are powers of 4, so a sum shows which counted, and how often |
| Exactly one version of a sheet counts | Ledgers of 5 to 1,500 rows grow, are edited, undone and put back, some with no hub. A read must be one whole version, and the last, unless it has a doubt |
| Counts, takes and cancels give the true sum or a doubt | A shelf's work is put in the order of real time, and cut down to what the frontier has |
| Clean work raises no doubt | The same, while every step was saved before the next began |
| A go is confirmed and has the stock, and a ref takes once | Each decision is compared with its proof and with the shelf |
| A confirmed answer can be checked | Files from `query -o` get a full audit, and the JavaScript checker merges an export again |
| A follower gets each record once, and a dashboard stays right | Pages and shared streams are followed across hubs. A dashboard that obeys the manual is compared with the answer at the same proof |
| `backup` has all that was queued | It is taken under load, restored and flushed |
| No one unit takes the last room | One unit sends 290 MB to hubs with 250 MB left. Others must save, and answers and decisions must say so, also after all hubs are killed |
| An upgrade stops nothing | Hubs go from 0.3 one at a time, and one goes back and forth. Then the release is set, and one unit stays on 0.3 |

The judge of names, sheets and shelves knows none of the merge rules. To keep the truth plain, each key has one client,
which does one thing after another at random units. Six spoilt copies of a history were all rejected: a wrong sum of each
kind, stale reads, a needless doubt and an unconfirmed go.

## Finds

| | What happened | State |
|---|---|---|
| 1 | Reads of named rows gave a 500 while a name's fifth record was being indexed. With one hub and no fault, 11 of 870 did | [Fixed](bugs/name-lost-its-holders-during-a-read.md) at 15279636, after which 0 of 845 did |
| 2 | On a sum that had ever been counted, any cancel raised `crossed_count`, so every later take was a no-go. The rule doubted a cancel that lists a record outside the sum, and a cancel listed its decision | Fixed at 3e26a80a |
| 3 | One waybill, as `id` at one unit and as `name` at another, counted twice with no doubt. That is the usual state while apps move from 0.3's advice to 0.4's | [Fixed](bugs/waybill-as-id-and-as-name.md) at 8fdf93f2: it is now in doubt |

None of the three needs a fault. The first needs reads during indexing, the second the real command's records, and the
third two releases' habits side by side. Faults found nothing new.

At cbbdec84 the JavaScript checker also rejected five sound answers. It lagged behind the rule of find 2, and accepted
them once it had that rule.

## Runs

"Saved" counts the acknowledged records of the background load only. "Reads" leaves out those of names, sheets and
shelves.

| Build | Seed | Run | Saved | Reads | Faults | Result |
|---|---|---|---|---|---|---|
| cbbdec84 | 1 | Old checker, unchanged | 17,592 | 1,800 | 7 | It cannot parse version 2. Passes with the new parser |
| | 2 | The same, on a roster of 0.3 | 27,823 | 4,031 | 13 | Pass |
| | 3 | The same | 43,102 | 4,477 | 17 | One go counted its unit's own later record. Passes once the judge reads those |
| | 1 | The same, 12 of 20 hubs destroyed | 26,382 | 3,090 | 3 | Pass |
| | 11 | With the new clients, as are all below | 14,304 | 6,728 | 21 | Find 1 |
| | 12 | All kinds of fault | 15,088 | 8,474 | 9 | Finds 1 and 2, and mistake A |
| | 13 | Clones and revocations | 15,770 | 18,324 | 20 | Find 1 |
| | 21 | Upgrade, with faults | 30,129 | 10,610 | 24 | Finds 1 and 2 |
| 41c47806 | 14 | 16 power cuts, full disks, backups | 8,683 | 9,908 | 43 | Find 1, and mistake B |
| 15279636 | 22 | Upgrade, with no other fault | 20,985 | 4,552 | 10 | Pass |
| | 23 | Upgrade, with faults | 30,476 | 11,661 | 24 | Pass |
| | 15 | All kinds | 27,515 | 10,521 | 9 | Mistake C |
| | 17 | All kinds, twice | 44,312 | 21,349 | 45 | Mistake D, then a pass |
| | 16 | Little room, twice | 42,270 | 13,909 | 4 | Mistakes C and D, then E |
| | 18 | 57 jumps of clocks | 18,286 | 11,816 | 83 | Pass |
| 961e19ea | 16 | Little room | 27,742 | 8,463 | 2 | Pass |
| | 31 | 12 of 20 hubs destroyed | 24,322 | 5,588 | 3 | Pass |
| | 32 | All kinds, and disks | 24,006 | 14,084 | 27 | Pass |
| | 33 | All kinds, 15 ms links | 40,719 | 14,987 | 10 | Pass |
| | 34 | Partitions, wipes and restores, 15 ms links | 20,866 | 9,377 | 33 | Pass |
| | 35 | Upgrade, with faults, 15 ms links | 42,250 | 11,012 | 25 | Pass |

- In run 22, the longest wait for `saved` during the upgrade was 1.9 s, and the longest gap between fresh complete reads 0.8 s.
  That is one run on a busy machine. Pauses were not judged in the upgrades with faults.
- When the one unit was refused, each hub had about 109 of its 250 MB left.
- With no faults, 44 days of clean work put ledgers, counts, sheets of counts, takes and corrections on the same keys. All
  900 or so steps gave the truth with no doubt, and so did every day after a unit was revoked early and carried. The first 23 days left out
  the cancels of find 2.
- A script mixed the commands of 0.3 and 0.4 through an upgrade. A hub that was left on 0.3 stayed `provisional`, and a dispatcher
  of 0.3 gave no go on a counted key. It led to find 3.

## The checker's own mistakes

Each failed a run, and was traced to its records before the checker was changed.

| | Mistake | Change |
|---|---|---|
| A | A go seemed to come from a cut-off hub. Another client had moved the unit to that hub meanwhile | Use the hub that the decision names |
| B | It did not know the new records of kind `cancellation`, and its copy of the JavaScript checker lacked `folds.txt` | Both added |
| C | It looked for a stream's cursor in the page | It is the event's `id` |
| D | Sheets dropped to 0 with no doubt. The background load supersedes random ids, and had hit sheet records | It leaves the new kinds alone |
| E | A doubt seemed needless. A delivery had not reached its unit, and was typed in after a count with its true time | A delivery that was never sent is forgotten, and one that was refused is not clean work |

D is as the rules say, but it is worth knowing: any unit's record, of any kind, that supersedes a sheet record voids that sheet with no doubt.

## Not checked

- Hubs that lie on purpose. A confirmation was checked for being there and valid, and not for stopping a liar.
- Two clients at one shelf or sheet at the same moment, but for work that was still queued.
- Sheets under `set` or `log`, `resolve`, `--adopt` of a resolved sum, `--includes`, `--rest-later`, `--expect` and contested requirements.
- `carry` under faults, or past a gap. Stores of 0.1 and 0.2.
- Needless doubts once a clock has jumped or a unit is revoked. With wrong clocks, a sheet was held only to its last saved version.
- Speed, memory, 1,000 followers, thin links, `/health`, certificates and the console.

## On the last code

Five more runs passed at b264c8c5: seeds 51 and 52 with all kinds of fault, 53 an upgrade with faults, 54 with 12 of 20 hubs destroyed, and 14 with 15 power
cuts. They saved 128,010 records of the background load. The three finds were tried again, and are gone.
