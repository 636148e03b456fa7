# A local time that comes twice or never is guessed

Status: fixed

**Found by** a reading of the code in the independent test of imports at f41f734.

**How it showed.** Read in the code: 02:30 on the night that clocks change.

**Cause.** `atZone` picks an offset.

**Fix.** Such a row is refused. A date alone still means the start of its day.

**Test.** `TimesTest.anInstantIsNeverGuessed`.
