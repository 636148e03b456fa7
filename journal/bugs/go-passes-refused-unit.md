# A go rested on a unit whose reports hubs were refusing

**Found by** a review of the manual's limits.

**How it showed.** A unit had reported a road open. Hubs then had no room for its closure. `decide` said that hubs were refusing reports, and gave a go.

**Cause.** Refusals were only sentences for the reader.

**Fix.** When an answer has refusals, the dispatcher asks `/v1/intake` whom they concern. If one of them has a part in a required value, the decision lacks `room for news`. An auditor takes that as recorded, since it can only turn a go into a no-go. The ranges in `unoffered` were weighed as a sharper sign, but a hub lists those only after a delay.

**Test.** `UnheardUnitsTest.noGoRestsOnAUnitWhoseNewsHubsRefuse`, and `FullDiskTest.anAnswerAndADecisionSayThatHubsAreRefusingReports`.

**Cost.** The no-go comes even if the unit has no news. It is one hub's word, so a liar can hide it. A refused unit that never reported on the key blocks nothing, like a silent one.
