# A corrected sheet counts beside its first version, at the heir of a carry that split it

Status: fixed

Kind: Wrong. **Found by** an independent test at dddc9c07, on real processes. It came from [the fix for split imports](split-import-refuses-all-later-sheets.md), and was never released.

**How it showed.** Of eight rows under `add`, the last was carried. The heir imported the file with its last five amounts corrected. The first key was 20 for 10, `complete` and in no doubt.

**Cause.** The sheet was compared with the carried rows alone, and the unchanged ones lay in the old unit's log.

**Fix.** With `--hub`, it is compared with those too. While any rows are out of sight, one key in common with the others is enough for a refusal.

**Option left aside.** Comparing by key alone even with a hub would refuse the heir's daily sheets for ever.

**Cost.** An heir's sheet that has a key of the carried rows needs `--hub`, which reads the old log, or `--separate`.
With no hub, a sheet that has none of those keys is like a version of any other import of the old unit: only readers compare them.

**Test.** `CarriedImportsTest.aSplitImportIsKnownThoughItsCarriedRowsAreCorrected`, which failed without the fix.
