# A fast phone passes a limit on age

Status: fixed

**Found by** the script `phones/fast-phone-passes-age`, on release 0.4.0.

**How it showed.** A report that was 45 s old, and dated a day ahead, gave a go on `@age<=30s`.

**Cause.** Its time was cut to its arrival.

**Fix.** A `set` keeps the phone's date, as an app's does. An `add` does not. See [the design](../notes-from-the-log.md).

**Test.** `SubmissionsTest.aReportFromAClockFarAheadKeepsItsDateAndAnAmountDoesNot`.
