# A closure by an edit, or from a slow clock, loses with no doubt

Status: fixed

**Found by** a review that sent submissions with `curl`, before any release had the gateway.

**How it showed.** Two phones reported a road open, and the earlier report was then edited to closed. The road was `open` with no doubt, and `decide` said go.
A new closure from a phone with a slow clock did the same.

**Cause.** The gateway [restated the newest report](late-phone-reopens-a-road.md) by the phones' clocks. That was then both last and newest, so the merge saw nothing hidden.

**Fix.** A report that loses on arrival and disagrees is also copied, dated 1 ms after the winner. The winner stands, with `hidden_report`. Edits restate open disputes,
since superseding would settle them. Leaving the older report last also gives the doubt, but the phones' list, which lacks that doubt, would show a closed road as open.

**Since then.** That fix left order to the phones' clocks. It is gone, now that [the merge keeps each phone apart](../phones-contest-keys.md).

**Tests.** `PhoneEditsTest.aClosureOutlastsOlderReportsTheirEditsAndTheirLatePhotos` now wants the same value with a doubt, where it wanted none.
`anEditOrASlowClockThatDisagreesIsADoubtUntilALaterReport` was new. Both have [changed since](../changed-tests-phones.md).
