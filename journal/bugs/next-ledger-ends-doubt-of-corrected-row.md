# The next version of a ledger ends the doubt on a superseded row

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** A ledger's row of 20 was superseded from another key, which put it in doubt. The next version mended another row, and so wrote this one again. Both amounts then counted with no doubt.

**Cause.** A row that is written again has no link to its earlier record. `revived` knew such rows only under `set` and `log`.

**Fix.** `revived` also has an added row with the amount and name of one that was superseded and is now left out. A row with no name is known by its time.

**Tests.** Two transcripts in `revived.txt`.

**Cost.** On a key with such a row, a hub reads the rows that no count covers. A count ends the doubt, and so does mending the row in the file.
