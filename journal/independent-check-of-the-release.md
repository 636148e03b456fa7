# An independent check of the release

This is the last check of 0.4, by a model that wrote none of it. Real hubs and units ran under load and faults, each in its own
network namespace. Clients recorded what they sent and got, and the record was judged afterwards against [the guarantees](../spec/guarantees.md).
The checker is that of [0.2](independent-check.md), extended again from the manual, and is kept outside the repository. The newest code was read only to choose where to press.

A run has 7 to 9 hubs (`f` 2, `b` 1) and 4 units, unless it says otherwise. A seed fixes the faults that are drawn, and not the timing.
The machine's load reached 390 on 32 cores, so no run says anything about latency.

## The promises, and how each was judged

| Promise | Judged by |
|---|---|
| A saved record survives, once, in its unit's order | Every log is fetched from every honest hub at the end, hashed again, and compared with what was sent |
| `complete` has all that was saved before, and a hub's reads never go back | Each proof is parsed, and compared with the acknowledgments and with earlier reads |
| One frontier has one answer | Hubs are compared with each other, and with a model in Python that knows names, copies, counts, grants and revocations |
| Filters, counts, doubts and contested keys are right, also just after a start | The JavaScript merge works out a sample of the answers again, byte for byte |
| A hub that is cut off does not say `complete` | Each label is compared with the times of the cuts |
| A go is confirmed and has the stock, and a ref takes once | Each decision is compared with its proof and the model. A lying hub is asked more often than any other |
| A follower gets each record once, and a dashboard stays right | Followers change hubs between pages. Six dashboards obey the manual, and compare themselves with the answer at each complete last page. `query --follow` runs with a cluster token |
| An erasable record keeps its key | At the end, each honest hub must give the plain value of every saved one, but for those of revoked units |

## Finds

No saved record was lost, and no query had a wrong answer. The first two finds are in the feed of changes, where a follower moves between hubs.

| Find | State |
|---|---|
| A follower that moves to a lagging hub counts a named add twice. This was found before the runs below | [Fixed](bugs/feed-counts-named-add-twice.md) at cf82149c |
| A page that has `more` marks a saved add `void` or `duplicate`, because of an unsaved record that the cursor has not reached. The follower moves to a hub that lacks that record, and is told `complete` with no `roster_changed`. Its sum was 0, and the hub's 100 | [Fixed](bugs/feed-marks-add-by-record-beyond-the-page.md) at 23a69c36. On 1265a47b both such pages set `roster_changed` |
| The lab's lying hub stops when it tries to corrupt a count, since `Tampering.flipped` makes the record again without its details. Real hubs never load that code | Seen on 1265a47b, and not fixed there |

The second came from reading the first's fix, and then a fixed story on three hubs. The random dashboards met neither of the two, though they ran on code that had them. So their passes are weak evidence about such rare orders of events.

## Runs on the release candidate

These ran on 1265a47b, each once. Later commits were not checked.

| Seed | Run | Saved | Reads | Faults | Result |
|---|---|---|---|---|---|
| 21 | 12 of 20 hubs and two units destroyed, then a forced change | 27,713 | 4,808 | 3 | Held |
| 22 | A power cut, full disks, wrong clocks, a twin hub and a forked roster | 20,164 | 6,550 | 27 | Held |
| 23 | A lying hub, with a forked roster, a new epoch, revocations and a carry | 23,544 | 11,814 | 19 | Failed, only because the liar stopped once: the third find |
| 24 | Hubs of 0.3 and 0.4 together amid faults, then the release is set, with one unit left on 0.3 | 17,970 | 6,922 | 30 | Held |
| 25 | Repeated splits | 10,163 | 8,859 | 14 | Held |
| 26 | Every other hub at 1 Mbit/s up and 4 down, with clones, revocations and a carry | 10,267 | 7,208 | 11 | Failed, by mistakes E and F |
| 27 | Hubs destroyed and a change forced, twice | 168,776 | 7,859 | 7 | Held |

Together they saved 278,597 records. The model judged 50,818 of their 54,020 reads, and the JavaScript merge 7,170. There were 5,726 pages of the feed, 7,842 comparisons of dashboards and 377 goes.

The two runs that are described below held again: tables with 30 answers over three starts, and the crowd with 1,699 answers.

The checker can fail. It was given 30 spoilt copies of the history of seed 6, and named the broken promise in each.

## Runs before the last fixes

| Build | Seed | Run | Saved | Reads | Faults | Result |
|---|---|---|---|---|---|---|
| 28f8c44c | 1 | Kills, restarts, partitions and a revocation | 4,146 | 4,237 | 11 | Mistakes A and B |
| | 2 | A clone and revocations, then 30 spoilt copies of its history | 19,858 | 7,956 | 7 | Held. Mistakes C and D |
| deb7d27e | 3 | A lying hub, while a dead hub is replaced | 25,957 | 4,658 | 18 | Held |
| | 4 | An upgrade from 0.3 amid faults, then a forced change | 32,694 | 6,314 | 27 | Held |
| | 5 | Repeated splits, with units on both sides | 8,800 | 7,990 | 14 | Held |
| | 6 | A revocation, and 636 carried copies | 7,244 | 7,658 | 10 | Held |
| | 7 | Grants that narrow while the unit is cut off | 5,590 | 6,788 | 12 | Held |
| | 8 | 12 of 20 hubs and two units destroyed | 13,268 | 5,122 | 3 | Held |

Two more runs on deb7d27e aimed at the newest code, and both held:

- **Tables.** One of three hubs was killed 6 times and stopped 4 times, each time with a saved table, while 263,310 records came. Its 78 filters, counts and contested lists were those of a hub that never stopped. Three got a full audit.
- **A crowd.** Outside readers asked two of five hubs with 7,000 units, through a pause, a kill and a partition. Proof files reached 1.4 MB, and a sum 6,954 parts. None of 2,018 answers went back, 101 had shortened lists, and 9 passed a full audit.

## The checker's own mistakes

| | Mistake | Change |
|---|---|---|
| A | It did not know that a hub opens erasable values, sends their keys to an audit, and refuses filters on hidden fields | All three added |
| B | Its cluster token could read no kind | It may read all |
| C | One of the 30 spoilt histories passed. The two records that it gave one id were already a record and its retry | It picks records that differ |
| D | `carry` refused, since the heir had another name | The heir takes the old name |
| E | It took a query of `u3@4` for one of that unit's heir | Mended. The same history then has no wrong answer |
| F | It demands that `query --follow` never exits. All seven hubs went down before that command had its first answer, and it exited with an error that said so | None, so that run did not check this follower |

## Not tried

- Sheets, imports, cancels, `--includes`, quotas, sealed kinds, orders to erase, attachments, phones and short proofs. Earlier checks have most of these.
- A forced change while a hub lies, more than one liar, and lies other than the lab's eight.
- Over 20 hubs, the peak rate, a large store, and stores of 0.1 and 0.2.
- Dashboards that follow a filter or one unit, and a long-lived Java reader that moves between plain reads.
