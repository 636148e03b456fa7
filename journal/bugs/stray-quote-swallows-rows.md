# Two stray quotes swallow the rows between them

Status: fixed

**Found by** a reading of the code in the independent test of imports at f41f734.

**How it showed.** Read in the code: ditto or inch marks in two rows make one valid cell of several lines.

**Cause.** CSV cannot tell that from a note with line breaks.

**Fix.** A cell that, taken as plain text, falls into whole rows of the right width is refused. Other notes of
several lines pass. The rule was [later replaced](stray-quote-in-uneven-rows.md).

**Test.** `CheckedRowsTest.anUnclearFileIsRefused`, with `anOrdinaryFileGivesItsRows` for the files that must still
pass.
