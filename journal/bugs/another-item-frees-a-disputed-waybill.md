# An edit to another item freed a disputed waybill

Status: fixed

**Found by** the tester of [a corrected and moved delivery](corrected-then-moved-delivery-counts-at-both-depots.md). No release had the bug.

**How it showed.** Two teams reported water under one waybill, as 100 and 250. The first team's edit dropped the water and listed rice.
The water was then 250 with no doubt.

**Cause.** The rice supersedes the water, and the merge took that for a mended number, so the 0 gave way.

**Fix.** A 0 gives way only if its amount has moved to another name. A form that keeps its waybill still says that this had no water.

The first guess was that the gateway should not link the two items. But it cannot tell an item from a depot in a key, and [a denied move](denied-edit-wipes-saved-delivery.md) needs that link.

**Tests.** `EditedDeliveriesTest.aWaybillStaysDisputedWhenOneTeamListsAnotherItem`, and the ending `disputeAWaybill` of `PhoneStory`, which failed in 20 of 20 stories before the fix.
The model had never given two forms one waybill at the same time.

**Cost.** A waybill that was entered at the wrong depot, and that also has goods for that depot, is in doubt there, as it was in 0.4.0.
