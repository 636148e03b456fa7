# A local time was read as UTC, and fell after a count

**Found by** a review of 0.4.1, with the script of this name.

**How it showed.** In Kathmandu, goods came an hour before a count and were entered with their true time. That was read 5 h 45 min too late, so they were added to the count with no doubt.

**Cause.** `--zone` was UTC by default.

**Fix.** With no `--zone`, such times are read in the computer's zone, with a warning. That reading must be accepted, unless the computer has a zone other than UTC and all those times are over a day old. A date alone counts as such a time. Over HTTP it must always be accepted.

**Test.** `ResavedSheetsTest.aTimeWithNoZoneNeedsOne` and the test after it, and `ClerksModelTest`.

| Option | Outcome |
|---|---|
| Always refuse without `--zone` | Built first, and the simplest. It refuses a ledger of past days on a laptop that knows where it is, which the script takes for ordinary work |
| Refuse only a time that is after its file's saving | On paper: a row that is entered six hours late passes, and west of Greenwich nothing is ever refused |
| Read the earliest time that any zone could mean | On paper: every row of the 14 hours after a count is in doubt |

**Left.** Rows of past days from another zone than the computer's get only the warning.
