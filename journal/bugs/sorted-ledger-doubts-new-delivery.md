# A ledger that was only sorted and grew put its count in doubt

**Found by** a tester's script, `sorted-ledger-doubts-new-delivery`. No release had it.

**How it showed.** A counted ledger was sorted, and gained a delivery from a donor that it already had. The sum was right, but had `crossed_count`.

**Cause.** `LedgerChange.pairMoved` took any change of order as a sign that a mend might be hidden, and dated the new row as the oldest with its other cells. The model sorted only ledgers with waybills.

**Fix.** `LedgerSort` takes a file with every old row for a sort, if no mends in place could give it, or if each key has only grown at its end. Taking every such file for a sort would lose the doubt on `w 100, r 5`, then `w 50, r 5, w 100`.

**Test.** Three cases of `EditedLedgersTest.cleanEdits`, and the habit `SORTED` of `LedgerModelTest`.

**Cost.** A mend passes unseen if, in the same saving, a new row equals the old one in every cell and the file looks sorted. It is the very file of the clean story.
