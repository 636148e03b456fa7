# A full backup disk dropped photos from the chain

**Found by.** A tester, with the script `saved/full-backup-disk-drops-photos-from-chain`.

**How it showed.** Monday's export ran out of room among its photos. Tuesday's exited with 0, and no backup had them.

**Cause.** The list of missing photos went last to the disk that had just filled, and no list was read as none missing.

**Fix.** That list is gone. `--since` reads the earlier export, and takes over every attachment that has no copy with the right hash beside
it. See [the design](../evidence-in-exports.md).

**Test.** `ExportFaultsTest.whicheverStepFailsTheSameCommandOrTheNextExportCompletesTheChain`.

**Cost.** `--since` reads and hashes the previous export and its attachments, and refuses a damaged one. Photos that were moved away are
fetched once more.
