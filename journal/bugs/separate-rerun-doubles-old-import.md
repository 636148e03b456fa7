# An import that 0.2 made under `--separate` counts again when its command is rerun after the upgrade

Status: fixed

Kind: Wrong. **Found by** an independent test of clients at bb20bcd4, on data that 0.2 wrote.

**How it showed.** With the same command and an untouched file whose times end in `IST`, water was 820 for 410, `complete` and in no doubt.

**Cause.** An import is known by its records, and this release makes other records of some files. `--separate` skips the check for versions, which would have caught it.

**Fix.** Under `--separate`, unknown rows are refused if an earlier release imported a file of that name, kind and op, and it has the same cells, or is untouched and starts with one of that import's keys. That does not hold if the import was undone.
The message offers `--replaces`. [At another path](namesake-of-old-import-refused.md) the value must agree too. [A note with no name](old-separate-rerun-doubles-after-restore.md) is open.

**Option left aside.** The same check for this release's imports would refuse a script that adds two columns of one file in turn. The same command gives the same records there.

**Cost.** To add a further column of a file that 0.2 imported, give the file another name.

**Test.** `SameRowsTest.aFileThatAnEarlierReleaseReadOtherwiseDoesNotCountAgainUnderSeparate`, whose four cases failed without the fix.
