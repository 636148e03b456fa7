# Lowering a cut-off left part of a carried sheet counting

**Found by** a review of the manual's limits.

**How it showed.** `carry` could not copy rows that the outbox had dropped. A lower cut-off then excluded them, and a hub that lacked them had no doubt.

**Cause.** Only raising a cut-off was guarded.

**Fix.** `roster revoke` refuses to exclude counted rows that the successor's last sheet record lists and its log does not have. Undoing or importing the sheet there first clears the way.

**Test.** `CarriedSheetsTest`.

**Cost.** It reads the successor's log, which an offline authority must be given. It cannot see a carry that is still queued, and that stays in the limits.
