# A phone's older report, or its edit, reopens a closed road

Status: fixed

**Found by** a review that sent submissions with `curl`, before any release had the gateway.

**How it showed.** One phone reported a road open, and another later reported it closed. If the first report arrived last, or its photo did, the road was `open`,
and a query of the kind gave no doubt. If it was edited, no query gave one, and `decide` said go. Edits also gave wrong sums: a delivery that was mended after a count
was added to it, and two edits of one original both counted.

**Cause.** All phones write as one unit, and a unit's value is its last `set`. Collect dates an edit anew. An edit replaced only the version that it named.

**Fix.** The gateway notes the newest 32 submissions that set each key. When it writes an older report, or an edit leaves a key, it restates the newest other report
in the same append. An edit keeps its original's time, and replaces the last version. A form from a clock that is far ahead is dated just before the report that
it displaces, which raises `hidden_report`.

**Since then.** That fix left order to the phones' clocks. It is gone, now that [the merge keeps each phone apart](../phones-contest-keys.md).

**Tests.** `PhoneEditsTest.aClosureOutlastsOlderReportsTheirEditsAndTheirLatePhotos` and `anEditReplacesEarlierEditsAndKeepsItsPlaceBeforeACount`.
