# A pasted line end kept a closure out

Status: fixed

**Found by** the script `pasted-line-end-keeps-closure-out`.

**How it showed.** A key that showed as `R1` was imported as `R1_x000D_`, and R1 stayed open.

**Cause.** The format's escapes were not decoded, so there was nothing to trim.

**Fix.** They are decoded before the text is tidied.

**Test.** `WorkbooksTest.aUsedCellIsReadAsItIsShownOrRefusedByItsAddressAndNoOtherMatters`.
