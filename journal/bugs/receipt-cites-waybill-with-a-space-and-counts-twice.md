# A ledger's `WB 8821` counted beside the load `WB-8821`

Status: fixed

**Found by** a trial of the fixes for refs, on real processes. 0.5.0 has it too.

**How it showed.** A count includes `WB-8821`, or a form has entered it. A ledger with no `--name-by` has the same load as `WB 8821`, and added it again with no doubt.

**Cause.** A row cites such a cell by a digest. An issue also cited the cell's stem, and a receipt did not, though the merge already offers every name's stem to be cited.

**Fix.** Both cite the stem. The merge is unchanged.

**Cost.** A cell with punctuation takes two of a row's four citations. Exact ones come first.

**Test.** `CitedLoadsTest.soIsOneWithOtherPunctuationOrZerosAndNoOther`.
