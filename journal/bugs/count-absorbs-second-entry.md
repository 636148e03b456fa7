# A count added a second entry that came during its wait, with no doubt

**Found by** `HiddenRowsTest`, which compares counts at a cut-off hub and a trusted one. Only the first had the doubt, and it was right.

**How it showed.** WB-7 is on record and on the shelf. While `count` waits for its hub, another unit enters it as `wb-7`. The sum is too high by that delivery.

**Cause.** The count adds the records of its wait to its own amount, and covers them. The merge doubts only records that it adds itself.

**Fix.** If such a record's name or id looks like another's in the sum, nothing is written, and the count is given again.

**Test.** `HiddenRowsTest.norDoesATrustedHubHideThatADeliveryOfTheWaitIsASecondEntry`.

**Cost.** A second pass over the sum's history, if a delivery with a name or an id came during the wait.
