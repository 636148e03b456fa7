# A workbook's old date hid a receipt

Status: fixed, by undoing part of another fix

**Found by** a trial of [the fix for copied workbooks](mailed-stocktake-swallows-later-take.md), which had caused it. No release has it.

**How it showed.** A workbook states an old date of saving, and has the receipt of `TRUCK-7`. `--cancel` passed, and the depot read 500 with 400 on the shelf.

**Cause.** An undated add took the earlier of the file's two dates, which was over two days before the take.

**Fix.** Adds take the later date again. That reopens the copied ledger of the other page.

**Test.** None of its own. The trial's script is right.
