# `!=` is met by the same number as spreadsheets spell it

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** "0,00" met `litres!=0`, "1,200.00" met `!=1200`, and "+5" met `!=5`.

**Cause.** [The earlier fix](code-equals-other-code.md) compared digits with the separators left out.

**Fix.** Each side is read as the numbers that it may mean, with its last separator as a decimal mark or, before
three digits, as thousands. If the sides share one, `!=` is not met.

**Test.** Seven rows of `RequirementTest.whatWasMetByMistakeIsNoLongerMetExceptInOldDecisions`. The script exits
with 0.
