# The demo says that a cut-off hub has the road open, and shows it closed

Status: fixed

**Found by** the independent test of upgrades and runbooks, in one of four runs on a machine with a load of 75 to 190. The label was rightly `provisional`.

**Cause,** from the code; it was not repeated. The demo wrote the order to cut to the hub's input and went on at once, so a starved hub could get the closure first.

**Fix.** The hub answers each order, and the demo waits for that.

**Test.** None shows the race. `ClusterCommandsTest` runs the demo, and so the answer.
