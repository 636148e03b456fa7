# A running hub whose segment is deleted goes on signing receipts

Status: fixed

**Found by** the independent test of the operator's tools and disk faults.

**How it showed.** A minute after its newest segment, or all of `data/`, was deleted, the hub was `complete` and writable. A record was then `saved` on its receipt, and after a kill no file of the hub had it.

**Cause.** Segments stay open, so writes, reads and the scrubber all went on in the unlinked file.

**Fix.** Once a second the store looks whether the folder still has each open segment. If not, the hub takes no more records until it is restarted, which fires MusterDiskRefusesWrites, and it logs why.
The restart finds the segment missing, and mends that as before.

| Option | Why not |
|---|---|
| Exit, and let the restart mend it | A clean-up may have run at every hub, and the open files are then the last copies. A hub that stays up can be exported |
| Look at each commit | A file can as well go just after. That is a lost disk, which counts against `f` |

**Test.** `RestoredHubTest.aHubWhoseFilesAreTakenFromUnderItTakesNoMoreAndCanStillBeExported`, which failed without the fix. The script now exits with 0, also with `all`.
