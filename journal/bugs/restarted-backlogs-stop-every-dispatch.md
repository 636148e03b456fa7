# Two restarted hubs with backlogs stopped every dispatch

Status: fixed

**Found by** the script `restarted-backlogs-stop-every-dispatch`.

**How it showed.** Two hubs were each cut off alone, accepted a backlog, and were restarted. Once they were heard again, all the other hubs turned `provisional`.

**Cause.** A restarted hub lists all that is on its disk. Two such hubs were enough for [the same rule](returning-island-stops-every-dispatch.md), even with different logs.

**Fix, cost and test.** As for that bug.
