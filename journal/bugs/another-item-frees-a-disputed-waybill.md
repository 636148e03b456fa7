# An edit to another item frees a disputed waybill

Status: open

**Found by** the tester of [a corrected and moved delivery](corrected-then-moved-delivery-counts-at-both-depots.md), who saw it once.

**How it shows.** Two teams report water under one waybill, as 100 and 250. The first team's edit drops the water and lists rice.
The water is then 250 with no doubt. 0.4.0 has `name_conflict`.

**Cause.** `SubmissionRecords.linkToHeir` takes the rice for the same goods, so the 0 gives way.

**Likely fix, not tried.** An amount of another item should not free the name.

**Test.** None yet.
