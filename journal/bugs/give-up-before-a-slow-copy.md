# After `--give-up`, a hub may cut a log while a good copy is on its way

Status: not a bug

**Found by** a review of [giving up rot](give-up-waits-for-rotten-record.md), as a lead. It was read in the code, and not run.

**The lead.** Two hubs have rot in one log, in different places. Each counts the other as having no copy, and waits only `max_age`. On a thin link, both may
cut the log back before they have mended each other.

**Why it stays.** `Salvage` cuts only what a forced change does not expect, and only `--give-up` signs such a change. So the operator has declared those very
records lost, and every later proof shows the loss. A peer with no damage in that log and a copy of the range does not count towards the cut. Waiting for as
long as a damaged peer might send something is the stop that the fix ended.
