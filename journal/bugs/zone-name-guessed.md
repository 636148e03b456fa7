# `IST` is read as Iceland's time

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** `14:30 IST` became 14:30 UTC even with `--zone Asia/Kolkata`, and hid a closure of 16:00.

**Cause.** The JDK picks one of the zones that share a name.

**Fix.** A name is believed only if it is what `--zone` was called at that time. That also settles `EST` against
`EDT` in the hour that comes twice. Offsets, zone ids, UTC and GMT need no `--zone`.

**Test.** `TimesTest.aZonesNameIsReadAsThatOfTheGivenZone` and `anInstantIsNeverGuessed`. The script
`zone-name-guessed` now exits with 0.
