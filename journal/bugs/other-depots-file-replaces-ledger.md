# Another depot's file replaced a ledger

**Found by** a review of 0.4.1, with the script of this name.

**How it showed.** One depot's file was imported under the other's sheet name. Its sums doubled, and the other depot's fell to 0.

**Cause.** Only a sheet's first version was compared with other sheets.

**Fix.** The file drops every row of the sheet, so it gets [the list of changes](../accepting-changes.md). It takes no search for a twin. A first version is now also compared with the sheets that `--hub` has.

**Test.** `ClerksModelTest`, whose clerks pick the wrong file.
