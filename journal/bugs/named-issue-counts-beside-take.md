# A named row counted beside the decision that another of its cells names

Status: fixed

**Found by** a last trial of depot work.

**How it showed.** A truck took 30 by `decide`. The ledger listed it under its waybill, with the ref in a `truck` column. Under `--name-by waybill` the sum fell by 60, with no doubt.

**Cause.** Only rows with no name stored their citations.

**Fix.** A named row below 0 stores them too, so the merge rules, which have not changed, put the key in doubt whichever came first. A named delivery stores none, since a truck's number would match unrelated names.

**What is left.** A row keeps citing a cell after it is mended, since its blob does not tell cells from earlier names. That errs toward doubt. A file in which only such a cell has changed is taken for the same version, so the citation is stored with the sheet's next change.

**Test.** `CitedLoadsTest.aNamedIssueWithTheRefOfATakeInAnotherCellIsInDoubt`.
