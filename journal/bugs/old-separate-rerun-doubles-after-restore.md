# An import of 0.2 counts again on a rerun under `--separate`, if its note was made from the log

Status: fixed

Kind: Wrong. **Found by** an independent test at dddc9c07, on data that 0.2 wrote. It is what [the fix for reruns](separate-rerun-doubles-old-import.md) leaves.

**How it shows.** 0.2 imports a sheet whose times end in `IST`, and the unit is restored from before that. The untouched file is imported again with `--separate`, `--zone` and `--hub`. Water is 820 for 410, `complete` and in no doubt.

**Cause.** The file now gives other records. The check for that goes by the file's name and the note's version, and the log has neither.

**Options,** weighed on paper. None was built.

| Refuse under `--separate` if such a note has | Why not |
|---|---|
| The same keys and values | Every later sheet of a fixed ration is refused |
| Those, at times less than a day away | A second equal load of that day is refused, and neither another name nor an option gets it in |

**Fix in 0.4.** The second option, for an old import whose file has this name or is not known, and all of whose rows match. Its objection is gone:
`--sheet NAME --separate` gets a second equal load in. New imports carry their file's name in the log.

**Test.** `OldImportsTest.aFileThatWasReadOtherwiseDoesNotCountAgainUnderSeparate`.
