# A mended waybill still held its mistyped number

Status: fixed

**Found by** a tester, with the script `mended-waybill-still-holds-its-number`.

**How it showed.** The delivery that truly had the number was left out, with `name_conflict`.

**Cause.** The add of 0 that withdrew the mistyped entry had the lowest id under that name.

**Fix.** [A mended waybill is the same delivery](../mended-waybills.md).

**Test.** `mended.txt`, and the plot `STOCKTAKING` of `PhoneReportsModelTest`.

**Cost.** A doubt remains if the two have one amount, or if a count came between them.
