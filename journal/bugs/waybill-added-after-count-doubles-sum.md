# A waybill that was filled in after a count doubled the sum

Status: fixed

**Found by** a tester, with the script `waybill-added-after-count-doubles-sum`.

**How it showed.** A counted delivery of 100 got its number by an edit. The sum was 200, in doubt.

**Cause.** The count knew the delivery only by its old name, and nothing tied the new name to that.

**Fix.** [A mended waybill is the same delivery](../mended-waybills.md).

**Test.** `mended.txt`, and the plot `STOCKTAKING` of `PhoneReportsModelTest`.

**Cost.** A new rule in version 2 of the queries.
