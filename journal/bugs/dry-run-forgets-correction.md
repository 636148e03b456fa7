# A dry run deletes a correction from the book, and the file then counts twice

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `--dry-run` writes nothing, and importing the same rows again changes nothing (`docs/reference/importing.md`).

**How it showed.** After the manual's remedy for a damaged outbox, a dry run deleted a saved correction's entry and copy
from `imports/`. The import that followed made the sum 240, not 120, in a `complete` answer with no doubt. It showed in
three runs of three, the control passed, and 0.2 gives 120.

**Cause.** The constructor of `Imports` changes the book, also in a dry run. A dry run skips `submitter.end()`, so the
empty outbox passes for the whole log, and `cameToNothing` holds for every correction and undo. A real import with no hub
in reach deletes them too, even if it is then refused. That gave 240 in one run.

**Steps.** Use one hub (`muster init c --hubs 1 --units 2 --crashes 0 --liars 0`), and import at `u0` with `--kind supply
--op add --key key --value value`.

1. Import `first.csv` with the row `water,100`, and then `second.csv` with `water,120` and `--replaces` the first.
2. Move `data/` aside.
3. Import `second.csv` with `--dry-run`.
4. Run `muster flush`, and import `second.csv`. A fresh query gives 240.

The control leaves out step 3.

**Fix.** A dry run changes no entry, and a correction that the log lacks stays in the book until another takes its
place. `ImportHistoryTest.neitherADryRunNorARerunAfterALostOutboxMakesTheBookForget` shows it.
