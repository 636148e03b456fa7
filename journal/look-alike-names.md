# Look-alike names, vain withdrawals and excluded rows

Four wrong values with no doubt were left after [record version 2](record-version-2.md). In each, the records show that a writer
may have meant something other than what the merge did. [Queries](../spec/doubts.md) has the rules that were added.

## Names that look alike

`WB-1` and `wb-1` counted twice.

| Option | For | Against |
|---|---|---|
| Compare names by their folds, and count one | The usual case is right with no work | `1 23` and `12 3`, or `aB` and `Ab` from a counter in base 62, are different deliveries. With equal amounts, one would be lost in silence |
| A doubt if the amounts are equal | Fewest doubts | One spelling with two amounts is in doubt, so two spellings with two amounts must be |
| **A doubt whatever the amounts** | Never wrong in silence, and keys are treated so | Someone must withdraw one, or count |

The same kind has four more cases: log entries, the names that a count includes, request ids, and the names of sheets.

- The other record need not count any more, if a count took it in. Otherwise withdrawing the older spelling would end the doubt and leave the newer one on top of the count.
- Ids need equal amounts, as before, since apps number from 1. They no longer need two units: one unit can type a waybill as `WB-1` and then `wb-1`.
  The price is a needless doubt for an app whose ids differ only in case, and which adds one amount to one key under two of them.
- A name or id that is a number also loses its leading zeros, as it does in a spreadsheet.
- Two sheets put every key of either in doubt, not only those that they share. A row that the newer file dropped is wrong too.

**In the index,** the label of a request id became the label of a fold, which names and what counts include join as well. An add with an id and no name
now costs one look-up and one entry, where it cost two look-ups and one entry. A named add costs one entry more, and a named log entry also one look-up more.
A record with neither costs nothing. These are counts from the code, not timings. The importer's own names pay like any other, since exempting them would give a spelling a meaning again.

One label for both a name and its fold would save that entry, but every read of a value would then compare the spellings of a name. As it is, only the doubts do,
and their first read is quadratic in the number of spellings of one id.

## Superseding to no effect

A named add that is superseded from another key could be made void. That was rejected for three reasons. A writer who also adds the opposite amount, as
0.3's manual says, would subtract twice. If two units had the waybill, the other's record would count in its place, with no doubt. And a record may be indexed
before the add that it supersedes, when the hub cannot know that add's series, so every read of every sum would have to look for such marks. As a doubt, only
reads of doubts do: once any such mark exists, the doubts of a whole kind visit each sum instead of passing over it.

An add with no name is in doubt only if an add of another key supersedes it. Imports, undos and corrections of earlier releases supersede adds for their own reasons.

A sheet record that a note supersedes may be a slip, or an attempt to undo the import. The rows now stay and are in doubt, which is safe under both readings.

**What was wrong at first.** The new doubt judged every marked record of a sum, once any was superseded. `BoundedReadsTest` failed on four of its histories: one note
made a read judge all duplicates again. Superseded adds now have a second mark of their own.

## Rows that a lowered cut-off excludes

A count of rows in the sheet record would show that a part is short, but not which keys are wrong, and the index would need totals across series.
The excluded rows are in the frontier, in just the series that lack them. So each is a doubt there, unless a copy stands. No format changes, and the other keys of the sheet stay clear.

The rule holds only if the sheet record is another unit's. A unit writes its rows before its sheet record, so an excluded row under its own standing record is a thief's.
A thief can still put keys in doubt by writing rows of a part that the successor lists. That costs a count, and changes no value.

## Checks

Thirteen new transcripts failed in the JavaScript checker before the change, and pass in both checkers. The random histories that hold the index and the JavaScript
merge to the Java merge now spell names, ids and sheets in several ways. The models of clean work still find no doubt.
