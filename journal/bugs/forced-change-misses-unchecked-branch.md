# A forced change misses another branch until the peer's state root has been checked

Status: fixed

**Found by** the fixing of [forced-change-misses-other-branch](forced-change-misses-other-branch.md), as its limit. Repeated in the simulator, and not tried on processes.

**How it showed.** Two linked hubs each took one branch of a cloned unit. The peer listed its branch, and `ahead_records` was 0, so `--force --hub` would have signed without it. A shorter branch hid in the same way.

**Cause.** Inventories travel as sizes. Only the state root shows a fork, and a hub checks that every 2 s, or 9 s at 60 hubs.

**Fix.** `ahead_records` is 0 only once the inventory's state root has been checked. Status does that when it is asked, so the hub's loop pays nothing.

**A wrong first version** took the peer's newest inventory, while the rest of its line is up to half a second old. Status then called a peer both ahead and out of reach, and `FormerHubsTest` failed five times of five.
The line now carries the inventory that it is about.

**Cost.** A status may check one signature and one state root for each peer.

**What no check can cover.** A peer that is on another branch of the roster is compared by sizes, since its logs cannot be worked out. Give its export with `--seen`, as the manual says.

**Test.** `PeerAheadTest`. Both cases failed without the fix.
