# An independent check of questions and privacy

Since 9c3a2b68 Muster has gained erasure, sealing, grants, questions, archives, cluster tokens and standby links, and a faster hub.
This check was made by a model that wrote none of it. It read the new code to choose where to press, and then used only the `muster` command and the HTTP APIs.

No kill, pause, emptied disk or restore of a hub lost a record, left a key behind or changed an answer in these runs. The finds came from
other things: a wrong clock, another spelling, a restored unit, and an old procedure on a protected kind. The machine had a load of 40 to 280 on 32 cores, so no run says anything about latency.

## The promises, and how each was judged

| Promise | Judged by |
|---|---|
| Saved records survive, `complete` has them all, one frontier has one answer, a go has the stock, and an upgrade stops nothing | The **checker** of [the last check](independent-check-of-the-flat-path.md), unchanged. It writes no protected records |
| A saved protected record or attachment opens at every hub until an order covers it, and then at none | The **privacy run**: 6 hubs and 3 units amid orders, expiries, a rotation, kills, pauses, emptied disks and disks from before the orders. Each read is held against what was sent, saved and ordered before it |
| No folder, log, later export or proof has a name or an erased key | That run gathers record keys from `/v1/keys`, and ends with a search of every file's bytes. As a control it also seeks 20 live keys, and found each in 8 files on average |
| A follower that moves gets each record once, a reader does not go back, and a revoked token stops | In that run, `query --follow` and a dispatcher's dry runs use a cluster token, and readers keep trying a revoked one |
| A filter or count equals a naive one at every hub and in an export, and hides no trouble | The **question run**: 3 hubs and 14,000 records in 3 kinds, with corrections, sheets, counts, revocations and restarts. Its model works from the unfiltered values and each key's doubts |
| A denied record changes nothing, and narrowing keeps the past | That run works out from its own list of grants which records are denied or superseded, and works values out from the history |
| No phone's report hides another's closure | Random stories of reports, edits and retries, asked with `where=state=closed` |

## What was run

Commit e4d57403 is before any fix, c002cf1b has five, and b0c92860 has them all. The faults of a run include its roster changes only in the checker.

| Commit | Run | Counts | Result |
|---|---|---|---|
| e4d57403 | Checker, seed 901 | | No verdict. Its time limit ended it in the last audit |
| e4d57403 | Checker, seed 902, 8 hubs | 33,417 records saved, 13,037 reads, 21 faults | Held |
| e4d57403 | Checker, upgrade from 0.3, 7 hubs | 27,641 records, 12,498 reads, 25 faults | Held |
| c002cf1b | Checker, seed 904, 8 hubs | 50,796 records, 12,737 reads, 21 faults | Held |
| b0c92860 | Checker, seed 905, 8 hubs | 56,757 records, 14,964 reads, 20 faults | Held |
| e4d57403 | Privacy, seed 4 | 15,721 records, 27 orders, 24 faults, 6,583 erased keys sought | It flagged 9 records as followed twice. The one traced was a retry, rightly marked `repeat`, and the harness now allows for those. All else held |
| e4d57403 | Privacy, seeds 5 and 8, each with a hub replaced. The dispatcher began with 8 | 25,370 records, 45 orders, 35 faults, 8,181 keys | Held |
| b0c92860 | Privacy, seed 10 | 14,813 records, 18 orders, 18 faults, 4,297 keys | Held |
| e4d57403 | Questions, seed 1, and seed 7 with erasure and a cloned unit | 2,082 counts, 694 lists, 20 grants, 5 revocations | All equal. Six more counts got no answer, which led to a find |
| b0c92860 | Questions, seed 9 | 576 counts, 192 lists, 6 grants | It first failed, since the model had the old rule for look-alikes and dropped part of a log that spans two pages. With those mended, the same seed held |
| 1bd2a64b | Checker, seed 906, 7 hubs, and privacy, seed 11 | 31,530 records and 18 faults; 8,822 records, 8 orders and 10 faults | Held |
| e4d57403 | Phones | 300 stories | 246 held. The other 54 met a 409, and were not judged |
| e4d57403 | By hand: rotted keys, a restored unit, an old export ingested, an order and a rotation on the losing branch of a roster, dropped readers, a thief who forks beneath a grant's cut-off, units of 0.3, narrow and expired tokens, and a frozen hub | One case each | Held, but for the finds |

## Finds

Each was run again on b0c92860.

| Find | State |
|---|---|
| [A fast clock at the authority](bugs/fast-clock-erases-all.md) made `--keep 30d` erase today's records, and had new ones refused for a year | Fixed |
| [A restored unit with a quota](bugs/denied-take-gives-go.md) twice took 80 of 100, once over a road that it had closed | Fixed |
| [An order missed other spellings](bugs/erase-misses-look-alikes.md) of its kind and key, and `erased` said that all was done | Fixed |
| [`carry` sent a protected record's photo in the clear](bugs/carry-leaves-photo-plain.md) | Fixed |
| [`--where 'value<100'` was refused](bugs/sums-have-no-field-value.md) on a large kind of sums, if none matched | Fixed |
| [A filter hid a look-alike key](bugs/filter-hides-look-alike.md) that matched it | Fixed |
| A phone's late photo put a protected `set` key in doubt | Fixed |
| [An unchanged edit contests a protected key](bugs/unchanged-edit-contests-protected-key.md) | Fixed later |
| [A protected key has no doubt `two_ops`](bugs/protected-key-lacks-two-ops.md) | Fixed later |
| [Nobody is told of denied records](bugs/nobody-is-told-of-denied-records.md), and a dispatcher of 0.3 prints `Taken` for one | Open, and not run again |

## Changed tests

The lines that were removed from tests between 9c3a2b68 and b0c92860 were read. No test was turned off, and those that left `QueryFormatsTest` have moved.
`SharingProofsTest` keeps its assertions, and still moves its clock only after the reads have asked. These check less than they did:

| Test | Change | Judgement |
|---|---|---|
| `BatchingTest` | A wait of exactly 20 ms became a mean of 19 to 21 over nearby sizes, and the other bound a mean too | The rule changed. It is [listed](changed-tests-flights.md) |
| The history checker's `not_saved` | It skips units that wrote nothing in the run | [Listed](changed-tests-catch-up.md). Those never ask for receipts, but no run now notices a preload that stays unsaved |
| `HandOverTest`, an undone enrolment | The test itself calls the former hubs | Listed there too. It no longer shows that they are told unprompted |
| `KeyWipeTest.keysAreFoundWhereverOneByteHasRotted` | Rot inside a record was taken out | Not listed. The rule changed, and a new test has such rot, but not after a replay with no checkpoint |

## Not tried

Power cuts, full disks or lying hubs with protected records. A store of several segments under erasure. Peak load, more than 9 hubs, or enough units to be sure that standby links were in use.
The Java client by itself, the console, geometries other than points, and filters at old frontiers. A filtered feed was tried by hand only.
No run had the code of 987cf57b or later.
