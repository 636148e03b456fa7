# The changelog says that saving never stops in an upgrade of 60 hubs

Status: fixed

**Found by** the independent test of the operator's tools at f41f734, as a lead.

**How it showed.** By its steps, no unit can save from the 40th hub until the units are upgraded. Its step 2 left out a fork that undid only `--crashes` or `--liars`, which also begin an epoch.

**Cause.** The sentence was about hubs alone. Units link only with their own release too.

**Fix.** The changelog says when each release of unit saves, and at which point to upgrade units so that all go on saving. Step 2 names the budget. The figures follow from `W` = 21, and were not run with 60 hubs.
[The pause itself](j34-mixed-releases-do-not-link.md) is gone since 0.4.
