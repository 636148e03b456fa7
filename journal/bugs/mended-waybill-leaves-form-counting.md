# A waybill that the ledger mended counted beside its form

**Found by** an independent test of depot work.

**How it showed.** A driver and a ledger both had WB-806. The clerk mended it to WB-860 and accepted the list. The load counted twice, with no doubt.

**Cause.** Nothing joined the new name to the old.

**Fix.** A new name with the key and amount of a lost one cites it, in that version and all later ones. To supersede the old row was the other choice. That would void it before the sheet record has come, and for good if that record is cut off.

**Test.** `CitedLoadsTest.aRenamedRowIsInDoubtWhileAFormHasItsOldName`.

**Later.** A row whose amount was mended in the same saving cited nothing, nor did one of a protected kind. [A doubt of the merge](mended-waybill-and-amount-count-beside-form.md) has replaced these citations.
