# An undo takes back an earlier release's import of the same file, whatever its columns

Status: fixed

Kind: Wrong. Found by the independent test of the fixes to units and imports at 7272d48.

**Promise.** `--undo` takes back this unit's import of these rows (`muster import --help`).

**How it showed.** A file had been imported by depot before the upgrade, and by district after it. The undo with the
district's options exited with 0, set the depot's sum to 0, and left the district's. It showed in two runs from 0.1 and one
from 0.2, and the control passed.

**Cause.** `ImportCommand.toUndo` prefers an entry of version 1 with the same path, kind and op, if the file is not newer than
its copy. It does so before it looks for an import of these very rows.

**Steps.** Use one hub, and import at `u0` with `--kind supply --op add --value n`. The file has the header
`depot,district,n` and the row `D1,Gorkha,100`.

1. With 0.1 or 0.2, import it with `--key depot`. Upgrade.
2. Import it with `--key district --separate`.
3. Import it with `--key district --undo`. A fresh query gives 0 for `D1` and 100 for `Gorkha`.

In the control, step 1 uses the present release.

**Fix.** An earlier release's import goes by its path only if the file is now refused.
`ImportHistoryTest.anUndoPrefersTheImportOfItsRowsToAnEarlierReleasesOfItsFile` shows it.
