# A hub with over 1,024 active units can keep no new link

Status: fixed

**Found by** a catch-up of 10,000 logs among eight hubs, in the timed simulator. Three donors gave next to nothing.

**How it showed.** Once a link of such a hub had ended, each new one broke within a second, for as long as the units stayed
active. The peer found "a count of 1682 is past its limit of 1024". Nothing was lost, but the two hubs did not sync.

**Cause.** After a greeting, a hub sends the heads of the units that it has lately heard. It put them all in one bundle, which
takes 1,024.

**Fix.** It sends as many bundles as they need.

**Test.** `HeadAnnouncerTest.moreHeadsThanABundleTakesGoInSeveral`.
