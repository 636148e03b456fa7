# `"time": 20270107` is taken as milliseconds

Status: fixed

Found as a lead by the independent test of units at f41f734.

**How it showed.** In a test the record was taken. Its time is 1 January 1970, so it loses to any other unit's report.
`20270107143000` is in the year 2612, and wins.

**Cause.** Only ten digits, which are seconds, were refused.

**Fix.** Digits that spell a date of 1900 to 2099, alone or with minutes or seconds, are refused with the form to write. Refusing
every time before some year would also refuse the small numbers that tests and simulations use.

**Test.** `JsonLinesTest.aBadLineIsNamedWithItsCause`. Its three new lines were seen to fail without the fix.

**Cost.** Some true milliseconds of 1 January 1970, of 1976 and of years after 2500 must be written in ISO 8601.
