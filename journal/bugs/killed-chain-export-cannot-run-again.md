# A killed export with `--since` could not run again

**Found by.** A tester, with the script `saved/killed-chain-export-cannot-run-again`.

**How it showed.** The same command exited with 2, and the next export of the chain with 0, without the photos.

**Cause.** `--since` refused every file that existed, and the list of missing photos was written last.

**Fix.** `--since` may replace a file if the new one has the first and last record of each of its runs. The next export goes by the copies.
Drafts that a kill left are deleted. See [the design](../evidence-in-exports.md).

**Test.** `ExportFaultsTest.whicheverStepFailsTheSameCommandOrTheNextExportCompletesTheChain` and
`ExportFaultsTest.aRepeatedExportClearsWhatAKillLeftAndKeepsEveryRecord`.

**Cost.** Of two exports that write one name at the same time, the earlier may now fail.
