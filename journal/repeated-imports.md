# Telling an edited file from a new one

This describes 0.3. [The design of 0.4](sheets.md) replaced much of it.

## The problem

An import's id is a hash of its rows, so a file with one cell changed is a new import. We refused that when the
file's name was the same. But people save `deaths.csv` as `deaths (1).csv`, and every other row then counted twice.

## Options

| Option | Why not |
|---|---|
| A request id for each row, from its content, so that only new rows count | The old version of a changed row still counts. Two equal deliveries would count once, and nobody would be told |
| Refuse any second import that shares a key | It misses nothing, but each day's deliveries to one depot need `--separate`. Once that is in a script, it guards nothing |
| Refuse when most rows are shared | A threshold, and a cumulative sheet that has doubled passes it |
| **Refuse when one row is alike** | Chosen |

What is alike depends on what an edit leaves alone. With times it is the key and the minute, since spreadsheets drop
seconds. Without them, amounts survive a spreadsheet and free text does not, so `add` compares key and amount and
`log` only the key. The check reads the unit's copies of earlier imports of that kind, so it slows as they pile up.

We imported three real CSV files, and then tried 187 rewritings of them with other delimiters, spellings and edits.
84 were the same import, 73 were refused as versions, and 30 as bad input. None would have counted again.

## What the unit cannot tell

- A renamed file in which no row is alike is, row for row, what the next day's file would be.
- Two units that import one file. Request ids count within a log, and a unit imports with no hub in reach. Making them
  count across logs would let any unit cancel another's records by writing their ids first. So both count, and
  [readers are told](doubts.md).

[The log, and not the book, now says what was imported.](imports-and-the-log.md)

## Found on the way

- `--replaces` switched the check off, so the wrong id took back one import and doubled another.
- An import that was cut short after its append was not compared with, and could not be replaced. It is now finished
  from the kept copy, and then taken back.
- Under `set`, a sheet that said closed, then open, then closed again was "already imported", and the road stayed open.
  With `--replaces` the road vanished, since a unit's earlier word does not return. Running an old file again must still
  change nothing, so the path decides: a new one, or one that has held other rows since, is a new report.
- Under `set` with `--time`, Monday's file after Tuesday's won. It is refused.
- A totals row was refused only because our samples leave its key blank. With `Total` in the key column it doubled the sum.
