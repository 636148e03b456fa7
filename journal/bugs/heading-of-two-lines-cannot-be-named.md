# A heading of two lines could not be named

Status: fixed

**Found by** the script `heading-of-two-lines-cannot-be-named`.

**How it showed.** Neither the heading with a space, nor the name that the refusal listed, found the column.

**Cause.** Headings were compared with their line breaks, and listed with those escaped.

**Fix.** Headings are compared and listed with each run of white space as one space. Stored field names do not change.

**Test.** `WorkbooksTest.aHeadingOfTwoLinesIsNamedAsItIsListed`.
