# A list that 0.4.1 queued confirms a guess after it is sealed

Status: fixed

**Found by** the changelog of 0.5.0, and the script `file-that-041-queued-confirms-guess`.

**How it showed.** A short list with no `--sheet` waited in a unit through an upgrade and a sealing. A token with no reader's key then told which of four names it held.

**Cause.** 0.4 named such a sheet by a plain hash of its rows, and each copy kept the name. Renaming had been ruled out: an original row at some hub would count in place of its copy, under a name with no sheet record, and so be left out in silence.

**Fix.** `OldSheetNames` gives a sheet of reports a keyed name, if all its rows are still queued and its made name cannot be shown to be keyed already. The rows get new parts too. A part is in a masked origin's outline, so no original stands for such a copy.

At first only a name that 0.4 would have made was replaced. That missed a list that took the place of another import, since its name also covers that import's id, which the outbox may no longer have. So the test was turned round.

**Cost.** If a hub had the whole original after all, both sheets count, and a `log` shows its entries twice. Amounts are never renamed. A list of 0.5.0 that replaced an import of another kind, or that is carried to a new key, is renamed with no need.

**Test.** `LateCopiesTest`.
