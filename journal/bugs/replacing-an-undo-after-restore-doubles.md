# A restored unit imports in place of an undo without asking for `--hub`, and two versions count

Status: fixed

Kind: Wrong. **Found by** an independent test of clients at bb20bcd4, on real processes.

**How it showed.** An undone sheet was imported again after the backup. The restored unit put an edited version in place of the same undo. Water was 820 for 410, `complete` and in no doubt.

**Cause.** A replacement left the check for unread records to the taking back, and an undo has no rows to take back.

**Fix.** That of [the same gap under `--separate`](separate-then-restore-doubles.md): the check is made wherever rows get a new id.

**Test.** `ImportHistoryTest.norDoesItImportInPlaceOfAnUndo`, which fails if a replacement skips that check.
