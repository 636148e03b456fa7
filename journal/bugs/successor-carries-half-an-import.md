# A carry to a new key made half of an import count

Status: fixed

**Found by.** A tester, with the script `successor-carries-half-an-import`.

**How it showed.** After a restore left a gap, `carry OLD NEW` gave a ledger of 100 and 500 a sum of 500, complete and with no doubt.

**Cause.** The [fix for the carry with one folder](gap-carry-counts-half-an-import.md) was made in a class that the other carry did not use.
A known limit had the same cause: rows before the cut-off that the outbox had dropped were not copied, so a lower cut-off split the import.

**Fix.** Both carries go through `WholeVersions`, and a log gets a sheet record only with all its rows. A successor reads the dropped rows
before the cut-off at a hub, and copies those too. If some are still lacking, the version is left out and named. The limit is gone.

| Option | What is wrong with it |
|---|---|
| Only count the rows that stand at the hub | A lower cut-off still splits the import |
| Copy the hub's rows past the cut-off too | The authority has excluded them, and the old folder does not vouch for them |
| Copy a row just as the hub's answer has it | Written first. An answer has no record keys, and hubs take no protected record without its key. The keys are now fetched and checked |
| Leave out every version that lacks rows, as the first fix did | Only its record says what it replaced, which would count beside a later version. So a version that a later copy replaces is carried with no rows |

**Tests.** In `CarryTest`: `aSuccessorGetsNoSheetWithRowsThatNeitherStandNorAreKept` and the three after it.

**Cost.** The old outbox is read twice. If it has dropped rows of a carried import, `carry` needs `--hub`, and keeps those rows in memory.
A hub that has a version with no rows, and not yet the later one, counts none of that sheet. Rows that stand only in the log of a yet
earlier key are not looked for, so that version is left out. What an earlier release has carried stays as it is.
