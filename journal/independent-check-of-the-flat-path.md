# An independent check of the flat path, attachments and phones

Since 41d5450c the intake, frontiers, prover, receipts and packets were rebuilt for speed, and short proofs, attachments and the
gateway for phones were added. This check was made by a model that wrote none of it. It read the new code to choose where to press,
and then used only the `muster` command and the HTTP APIs, except to feed altered proofs to the two checkers.

The speed work lost no record and gave no wrong answer in these runs. Every loss and wrong answer was in attachments or the gateway, where a new
feature met an old procedure of the manual. The machine had a load of 50 to 300 on 32 cores, so no run says anything about latency.

## The promises, and how each was judged

| Promise | Judged by |
|---|---|
| Saved records survive, `complete` has them all, one frontier has one answer, names count once, a go has the stock, and an upgrade stops nothing | The black-box checker of [the last check](independent-check-of-0.4.md), unchanged |
| A lying hub costs only time | A scenario on real hubs, with the product's history checker, and `muster sim` |
| A short proof cannot be altered, and obeys `--max-age` and the pin | Both checkers. Only the Java one has `--max-age` |
| A saved attachment survives `f` lost hubs, changes of hubs and a restore, and obeys a token's kinds | The manual's procedures, word for word, and then `fetch` or `export` |
| A submission counts once, and a phone's report gives no wrong go | Forms sent with curl, and random stories of reports, edits, retries and late photos against a plain model |

## What was run

Commit 9693b572 added attachments, 95912b6b was the gateway just before it landed as c3b992ad,
73eeda08 added parity for live records, d45b0673 has the first fixes, 38bbc8d6 the second, and 779e2d37 takes one timing rule out.

| Commit | Run | Counts | Result |
|---|---|---|---|
| 9693b572 | Checker, seed 801, 7 hubs | 59,673 records saved, 8,601 reads, 5 faults | Held. Its JavaScript step did not run, since the harness had a wrong path |
| 9693b572 | Checker, upgrade from 0.3 amid faults, with one unit left on 0.3 | 46,086 records, 11,432 reads, 24 faults | Held |
| 73eeda08 | Checker, seed 803, with power cuts | 122,494 records, 23,044 reads, 30 faults | Held |
| 73eeda08 | Checker, seed 804, 9 hubs, with clones and changes of hubs | 51,881 records, 20,150 reads, 34 faults | Held |
| 9693b572 | `sim --seeds 810001..811500` | 1,500 seeds | None failed |
| 73eeda08 | `sim --seeds 820001..821000` | 1,000 seeds | None failed |
| 95912b6b | 7 real hubs and 300 units, with 3 to 4% loss, seven kinds of lie, kills and a partition | 23,859 records, none lost, 73 lies caught | Failed with 17 `refused_in_partition`. The first was of a hub that was killed earlier, and whose API was not yet up. The run said `TOO LOADED` |
| d45b0673 | The same scenario, on a quieter machine | 23,859 records, 1,734 proofs, 76 lies caught | Held |
| 9693b572 | A short proof with two flips of each byte, cut at each length, and extended | 7,483 files, in each checker | All refused, as were one of another cluster and a stale one |
| 95912b6b, 73eeda08 | Short proofs with a doubt, after a revocation and a forced change, at a retired hub, and against a later pin | 5 cases | Held |
| 9693b572 | Files of 0 bytes to 100 MiB on 7 hubs: a unit killed mid-upload and restored from its backup, 2 hubs wiped and 1 paused, and then only the 2 repaired hubs left | 5 files, 16 requests with narrow tokens | Held |
| 95912b6b, 73eeda08 | `carry` of an unsent photo, a restore with no hub left, a rotten copy in a backup, and one at a unit | 4 cases | Held |
| d45b0673 | Random stories at one gateway | 120 stories, 842 posts, 240 keys | All right, with no doubt. The model took the newest original for the truth, so it could not see the next find |
| d45b0673 | Checker, seed 805, with 5,000 records a second offered | 451,238 records, 50,678 reads | Held |
| d45b0673 | 8 real hubs (`f` 2, `b` 0) at 4,000 records a second, which is enough for hubs to choose signers. One is paused, one killed and two destroyed | 182,348 records, 1,051 proofs | Held |
| 38bbc8d6 | The same 120 stories | 240 keys | All right, and 22 of 120 roads in doubt |
| 38bbc8d6 | `sim`, with seeds from 830000 on | 200 seeds | None failed |
| 779e2d37 | Checker, seed 806, 9 hubs | 57,282 records, 15,331 reads, 16 faults | Held |

## Finds

| Find | State |
|---|---|
| `roster submit` said that retired hubs may be stopped before their shares had moved. Stopping them lost 8 of 20 saved attachments | Fixed |
| A photo that was on its way during an export was in no later export `--since` it. Both exited with 0, and `verify` ignored attachments | Fixed |
| After a unit's `data/` was moved aside, the unsent photo of a saved record was dropped, and `flush` exited with 0 | Fixed |
| A hub signed for a rotten share, so a file that was attached again was "saved" and did not survive `f` losses | Fixed |
| An old "open" replaced another phone's closure if it came late, was edited, or got its photo later. Two of these gave a go | Fixed |
| A delivery that was edited after a count, or twice from one original, counted twice with no doubt | Fixed |
| [The fix for late reports hides a closure](bugs/phone-closure-loses-with-no-doubt.md) that is an edit, or has a slow clock | Fixed, as a doubt |
| [A third phone's late report ends that doubt](bugs/late-phone-ends-a-dispute.md), and gives a wrong go. It was found by reading the fix, and this check confirmed it | Open |

Each fixed find was run again on 38bbc8d6. Two lesser ones were not. A valid short proof was `INVALID` through a pipe, which 6fbaf75a mends.
A dispatcher of 0.3 gets a no-go on a key whose `set` has an attachment.

## Changed tests

Every line that was removed from a test since 41d5450c was read, up to 779e2d37. No numeric bound was loosened, and no seed was changed.

One test is weaker. [The console's sampling test](changed-tests-console.md) now tries five times, so it would pass if sound hubs were called at risk four times in five. It has since been restored.
That its failures came from load is inferred, and was not shown.

These changes were in no list of changed tests:

| Test | Change | Judgement |
|---|---|---|
| `ShelfModelTest.aWrongSumIsInDoubt` | It excuses a wrong sum if a mend looks like an insertion | The story used to avoid such amounts, and now draws them. The case is in [the limits](../docs/reference/limits.md) |
| `LedgerModelTest`, which is new | It excuses the same, sorts, and three mends at once | In both tests one such import excuses the rest of its story, and nothing bounds the share of excused seeds. So another fault could hide there |
| `BatchingTest.aBusyClusterGathersLargerBundles` | Three bounds on the wait at peak replace it | The rule changed |
| `PhonesTest`, a late older report | It expects the same value, and now a doubt too | The rule changed |

## Not tried

Real hubs at peak or more than 9 of them, 10,000 units, a hub that lies about shares or short proofs, and a real phone. No run aimed at proof patches.
Hubs of 0.3 ran beside new ones only on 9693b572.
