# A new file is refused under `--separate`, since 0.2 imported another of its name

Status: fixed

Kind: Promise. **Found by** an independent test at dddc9c07, on data that 0.2 wrote. It came from [the fix for reruns](separate-rerun-doubles-old-import.md), and was never released.

**How it showed.** 0.2 imported `mon/deliveries.csv`. After the upgrade `tue/deliveries.csv`, which had other amounts and was saved before that import, was refused as the same file.

**Cause.** A file with other cells passed for the old one by its base name, its age and its first key.

**Fix.** At another path, the old import must have its first row's value too.

**Option left aside.** Asking for the same path would count a file twice whose folder was moved.

**Cost.** Such a namesake whose first row is also in the old import still needs another name.

**Test.** `SameRowsTest.itsNamesakeInAnotherFolderIsNew`, which failed without the fix.
