# Following a refusal's advice counted each form twice

**Found by** a review of 0.4.1, with the script of this name.

**How it showed.** A waybill came on two trucks, and the refusal said to add a column to `--name-by`. That renamed every row, so none matched its driver's form any more.

**Cause.** The advice was wrong, and nothing noticed that all names had changed.

**Fix.** The advice is now to add the rows up, or to give the later one a name of its own. A renamed row is a dropped one, and gets [the list of changes](../accepting-changes.md).

**Test.** `CheckedRowsTest` has the refusal, and `EditedLedgersTest.aNamedRowWhoseKeyWasMendedIsNoNewDelivery` a renamed row.

A user who accepts that list gets [a doubt](mended-waybill-leaves-form-counting.md), since each row cites its old name.
