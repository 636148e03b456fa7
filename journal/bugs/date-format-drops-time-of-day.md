# A mistyped format makes every time midnight

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** With `HH:mm:SS`, the morning's sheet hid the evening's.

**Cause.** The parts made no time of day, and that was taken for a date alone.

**Fix.** If any field of a time was parsed and no time came of them, the row is refused.

**Test.** `TimesTest.anInstantIsNeverGuessed`. The script `date-format-drops-time-of-day` now exits with 0.
