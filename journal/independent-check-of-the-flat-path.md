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
73eeda08 added parity for live records, and d45b0673 has the first fixes.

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
| d45b0673 | Random stories at one gateway | 120 stories, 842 posts, 240 keys | All right, with no needless doubt |

## Finds

| Find | State |
|---|---|
| `roster submit` said that retired hubs may be stopped before their shares had moved. Stopping them lost 8 of 20 saved attachments | Fixed |
| A photo that was on its way during an export was in no later export `--since` it. Both exited with 0, and `verify` ignored attachments | Fixed |
| After a unit's `data/` was moved aside, the unsent photo of a saved record was dropped, and `flush` exited with 0 | Fixed |
| A hub signed for a rotten share, so a file that was attached again was "saved" and did not survive `f` losses | Fixed |
| An old "open" replaced another phone's closure if it came late, was edited, or got its photo later. Two of these gave a go | Fixed |
| A delivery that was edited after a count, or twice from one original, counted twice with no doubt | Fixed |
| [The fix for late reports hides a closure](bugs/restated-report-hides-closure.md) that is an edit, or has a slow clock | Open |

Each fixed find was run again on d45b0673. Two lesser ones were also reported. A valid short proof was `INVALID` through a pipe.
A dispatcher of 0.3 gets a no-go on a key whose `set` has an attachment.

## Changed tests

Every line that was removed from a test since 41d5450c was read, up to d45b0673. No bound was loosened, and no seed was changed.
These changes were in no list of changed tests:

| Test | Change | Judgement |
|---|---|---|
| `ShelfModelTest.aWrongSumIsInDoubt` | It excuses a wrong sum if a mend looks like an insertion | The story used to avoid such amounts, and now draws them. The case is in [the limits](../docs/limits.md) |
| `LedgerModelTest`, which is new | It excuses the same, sorts, and three mends at once | In both tests one such import excuses the rest of its story, and nothing bounds the share of excused seeds. So another fault could hide there |
| `BatchingTest.aBusyClusterGathersLargerBundles` | Three bounds on the wait at peak replace it | The rule changed |

## Not tried

Real hubs at peak, or more than 9 of them. Hubs choose their signers only above 3,000 records a second, and leave nobody out in so small a cluster, so no
real run tested that. Nor were a hub that lies about shares or short proofs, 10,000 units, a real phone, or a client that asks for proof patches under faults tried on purpose.
