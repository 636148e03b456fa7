# A title is still taken for the header if a subtitle is as wide as the header

Status: fixed

**Found by** the independent test of [the first fix](title-taken-for-header.md), whose file has the rule and what it cannot tell.

**How it showed.** With `District North,5 Jan,Form B` between the title and the header, the keys were `District North`, `No`, `1` and `2`.

**Cause.** The header had to be wider than every row above it.

**Fix.** It need only be wider than the title.

**Test.** Two cases of `CheckedRowsTest.aTitleThatIsAHeadingIsNotTakenForTheHeader` failed without the fix. The script now exits with 0.
