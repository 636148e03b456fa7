# A resolved wrong clock silences hidden reports for good

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A unit once reported a road with a clock 300 days ahead, and the key was resolved. Later last
week's "open" hid today's closure with no doubt, and got a go.

**Cause.** Only the record with a branch's highest time was looked at, and it was dropped once superseded.

**Fix.** The newest is taken among the records after the branch's last settled one. One `resolve` still ends the
doubt, however many reports the wrong clock made.

**Test.** `DoubtRulesTest.aReportIsHiddenAlsoAfterAWrongClockWasResolved`, which also runs the story by the
rules of 0.2 and shows their answer. The script `hidden-report-missed` now exits with 0.

**Cost.** A read of one key goes through all of that key's postings if a unit's times on it are out of order. It
is part of [the second rules of doubt](../second-rules-of-doubt.md).
