# A withdrawn row came back with the next version

Status: fixed

**Found by** a tester, with the script `withdrawn-row-returns-with-next-version`.

**How it showed.** Mending another row of a sheet reopened a road whose report had been withdrawn, and gave a go.

**Cause.** Rows that are written again have no link to their earlier records, and no rule looked at void ones.

**Fix.** A shown row with the time and content of a void, superseded row is `revived`.

**Test.** `revived.txt`.

**Cost.** A row that gets a new time passes for a new report. By content alone, every later "open" would be in doubt for good.
