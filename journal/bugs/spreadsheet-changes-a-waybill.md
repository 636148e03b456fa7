# A waybill that a spreadsheet changed counted twice, or two counted as one

Status: fixed

**Found by** [a trial of depot work](../second-trial-of-depot-work.md).

**How it showed.** With `--name-by` and no `--sheet`, waybill `3-4` came again as `04-Mar`, and one of 19 digits came with its last four as zeros. Each load counted twice, with no doubt.
Two trucks with equal loads, whose numbers were rounded to one, counted once.

**Cause.** Only keys were checked for a spreadsheet's changes.

**Fix.** Names get the same check, in a list of their own, so that a size such as `1.5` in a key does not make every waybill like `2027-01-001` suspect. A plain number is no suspect as a name: the merge doubts `4711` beside `004711`, and every import of waybills would read the kind's history.

**Cost.** A true waybill of 16 digits or more that has only zeros after the fifteenth is asked about once. So is one that reads like `4-Mar`.

**Tests.** `ResavedSheetsTest.aWaybillThatASpreadsheetHasChangedIsListed` and `soAreTwoThatItHasRoundedToOne`.
