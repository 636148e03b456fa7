# Record version 2, and the third rules of doubt

## The problem

A version 1 record cannot say that it is the same fact as another, that it belongs to one version of a file, or what a
stocktake took in. Commands wrote differences and hid their purpose in request ids, and the merge guessed afterwards
whether they had collided. That took 1,900 lines and five pages of rules, and about 17 known issues were still wrong sums.
The design review of 0.3 proposed names, sheets, counts and copies. [Queries](../spec/queries.md) has what was built.
This page has where and why it differs from that proposal, and how it was checked.

One constraint shaped every rule: a record's fate must follow from a few look-ups (its name, its identity, its request id,
its sheet's current record, the winning count), so that an index need not walk a key's history.

## The format

Version 2 adds tagged optional fields to the header. A fixed layout would cost every plain record several empty fields, and
need version 3 for attachments, grants and sealing. Tags must rise and no field may be empty, so a record has one encoding.
An unknown tag is refused: a hub that ignored one would sign a wrong answer.

A copy of a version 1 record has a role of its own. Without it, carrying an old correction would have turned it into a plain
add, and ended its doubt.

## Choices

| Question | Tried or proposed | Chosen, and why |
|---|---|---|
| Which rows are in a version? | Each row names the version | Each names a **part**, and the sheet record lists parts. Else a ledger that grows by a row writes all its rows |
| What names a part? | A hash of its rows | Something unique to one writing. The same file at two units, or a killed import that is run again, then counts once with no look-up of names |
| What does a new version replace? | The ids of the sheet records that its writer knows | Each branch's last speaks for the branch, so an undo needs no history. Across branches, it lists **versions**. With ids, one file imported at two units was a rival of the next version, which is a doubt on clean work |
| Which of two equal versions gives the rows? | The newest | The oldest, so that importing a file again changes nothing at all |
| Does superseding take an add out of a sum? | Any version 2 record does | Only a named add or a cancel. The manual of 0.3 said to add the opposite amount, and an app that also supersedes would have subtracted twice |
| What does a count cover? | The facts that counted at its frontier, by a second merge | Facts with any record within its entries. Whatever a hub had before the counting began has happened, whichever copy counts now. Only sheets are judged as they were then |
| Which logs does it list? | Those that bear on the key | Any that include those, in practice the whole frontier. No bounded query tells which logs have void rows or sheet records of a key. It costs 45 bytes a unit |
| How does a count replace another? | It supersedes it, and copies what that included | By covering it. The merge inherits what it included, so a count can be written offline from one proof |
| Two files with no sheet name, at two units | Always a doubt; a doubt on equal amounts of the key; no doubt | A doubt if their samples share a mark. The first would stop two depots that share a key from ever getting a go. The second misses the one row that was corrected |
| One `id`, key and amount at two units | Count it once | A doubt. Version 1 values must not change, and apps that number from 1 would lose deliveries in silence |
| A unit's part of a sum | Over the records that count | Its sum is, but its count, position and time are over all that stand. The index keeps those as running totals. So an undone sum reads 0, as in 0.3 |
| Old sums | Doubt any with an old undo, correction or take of 0.2, or imports on two branches | Doubt corrections, but an undo only if it does not cancel its import, a take only if its ref took again, and two imports only on evidence |

## The model

`ShelfModelTest` tells random stories of one shelf at three units: waybills typed in late and twice, takes, cancels, a ledger with typing
errors, stale files, undos, counts, slow clocks, restores and carries. It plays them through the real merge, and compares with the true
shelf. After each, one fresh count must give the true sum and end every doubt, and always did.
It has 500 seeds. The first 100 are judged after each of 30 steps, and the others midway and at the end, since judging all throughout took 198 s on a loaded machine.

| 10,000 stories each | Right | Right, in doubt | Wrong, in doubt | **Wrong, no doubt** |
|---|---|---|---|---|
| Clean work | 10,000 | 0 | 0 | **0** |
| Late entries have their true time | 3,943 | 22 | 6,035 | **0** |
| Late entries are named in the count | 4,355 | 138 | 5,507 | **0** |
| A ledger with no times or waybills | 4,444 | 163 | 5,393 | **0** |
| Late entries are neither dated nor named | 3,943 | 22 | 5,650 | **385** |

The hostile stories count while units hold records back, so most end in a doubt. Few of those doubts are needless: 0.2% to 1.6% of stories.

Each rule was then taken out of the code in turn, for 2,000 stories of each kind. The last kind is left out here.

| Without | Wrong with no doubt: clean, dated, named, bare ledger |
|---|---|
| Copies counting once | 0, 8, 8, 9 |
| Names counting once | 806, 380, 413, 404 |
| The doubt on a late record | 0, 740, 662, 492 |
| The doubt on a row in place of a lost one | 0, 0, 0, 31 |
| The doubt on cancelling a late take | 0, 0, 4, 12 |
| `includes` | 1,050, 0, 79, 0 |
| `follows` | None, but 760 clean stories are in doubt |
| Judging sheets as they were at the count | None: the model has no row that is void at a count and real later. A transcript has |

## What was wrong at first

- **A cancel of a take that a count had missed.** The take became void, so nothing crossed the count, and the goods that came back were
  lost. This model found it within 500 stories.
- The client's model of a depot, which runs the real commands, found four more. "Each branch's last count" hid a newer count behind an older one
  that was typed in later; now [further rounds](bugs/fifth-count-hides-newer.md) of lasts are candidates. A cancel of an excluded take raised no doubt. A carried count was a rival of the count
  that covered its original. A record that was carried twice was not covered by its first copy.
- **Two doubts of 0.3 were lost.** The tests of the old rules have 144 situations. Played under the new rules, 98 gave the same verdict, 42 a new
  doubt (26 of them old corrections), and 4 none where there had been one. Those were a report that an undo of 0.2 had revived, and a look-alike that a
  thief may have buried. Both rules came back in a local form.

## What no rule can do

A late entry with no time and no name has the bytes of a new delivery: the 385 above.

The bare ledger first had typing errors of 50 for 100 and the reverse, and 16 of 10,000 stories were wrong with no doubt. In each, a row that a count
had covered was mended while a new row with its old amount was added. `100, 100` then becomes `50, 100, 100`, which is also what inserting one row at the top gives.
Naming rows by their place would catch it, but would doubt every ledger that grows at the top, and write it all again. So we took those errors out of the model,
which was a mistake: that argument covers only a run of equal rows. They are back, and [the importer tells the rest apart](rows-with-no-name.md).

## Old answers

The random logs of 0.3's index tests were given to the released merge and to this one. All 27,902 answers had the same bytes, for every type
of query. That includes 9,565 each for the doubts of 0.2 and of 0.3, of which 4,718 and 7,863 had rows.
