# A waybill that was mended at a second unit counted twice

Status: fixed

**Found by** a tester, with the script `mended-waybill-at-second-unit-counts-twice`.

**How it showed.** A phone with a fast clock filled in the waybill of a counted delivery at another unit. The sum was 200 for 100, in no doubt.

**Cause.** The second unit dated the records by their arrival, and the add under the new name superseded nothing.

**Fix.** [A mended waybill is the same delivery](../mended-waybills.md).

**Test.** `mended.txt`, and the plot `STOCKTAKING` of `PhoneReportsModelTest`.

**Cost.** The sum is in doubt until the edit has gone to the first unit too.
