# Two suppliers with one number put a clean ledger in doubt

Status: fixed

**Found by** a trial of [the fix for names of several columns](ledger-named-by-waybill-and-line-counts-beside-form.md), which had caused it. No release has it.

**How it showed.** With `--name-by supplier,waybill`, the rows `WFP/1001` and `UNICEF/1001` on one key raised `entered_twice`.

**Cause.** Each row cited its part `1001`, which is also the number of the other's name.

**Fix.** A name's own number is not cited, and is left to the merge.

**Test.** `CitedLoadsTest.twoIssuersMayHaveOneNumber`.
