# The desk did not show what its own unit had just written

Status: fixed

**Found by** a trial of the pages in Chromium.

**How it showed.** With no hub and no mirror of decisions, Find did not list the unit's own. A search that was open when the hubs went never showed the unit's later closure. "NOT SAVED" stayed after a cancellation was saved. Look up showed a withdrawn report of the mirror as standing.

**Cause.** Each view had one source, which it read once. A search kept the hub's last answer over an older mirror, rightly, and dropped the unit's later reports along with that mirror.

**Fix.** Find adds the unsaved decisions and cancellations of the outbox to whatever answers. It lists decisions only if the hub's token may read them. A search shows the unit's later reports above the hub's last answer. A cancellation is followed until it is saved.

**Cost.** Each Find reads the unsaved part of the outbox. A hub's own token cannot be checked with no link, so it lists none then. A search shows the unit's later reports only within its mirror's scope, and is marked OUT OF DATE in any case.

**Test.** `desk-cut-off.test.mjs`, and "with no hub" in `desk.test.mjs`.
