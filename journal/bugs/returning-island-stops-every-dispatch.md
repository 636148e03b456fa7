# A district that came back with a backlog stopped every dispatch

Status: fixed

**Found by** the script `returning-island-stops-every-dispatch`.

**How it showed.** Two hubs came back over 256 kbit/s with 12 MB that they had accepted and not saved. After `max_age`, five sound hubs were `provisional`, with `R` = 4, until all of it had arrived.

**Cause.** A hub was `provisional` while `b + 1` others had long listed anything that it lacked, saved or not.

**Fix.** That holds only for the roster's log. Answers and decisions name the other records that are known of and left out. [The argument](../complete-beside-a-backlog.md) has the histories that were tried.

**Cost.** A go does not wait for unsaved records that two hubs hold.

**Test.** `ReturningBacklogTest`, and `BacklogOnItsWayTest` for the answer and the stored decision.
