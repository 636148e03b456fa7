# After a cut heals, a hub may go on sending at a kilobyte a second

Status: open

**Found by** running `muster demo` again and again on a very busy machine, with a load average of 75 to 250 on 32 cores.

**How it shows.** Hub h19 is cut off and healed, and is still `provisional` 60 s later, so the demo exits with 1. That was 3 of 25 runs at 9f6517de, and 2 of 10 at ee2dcdc4.
In the two that were looked into, h19 took its uplink for 1,000 and 1,199 bytes a second, and its messages had 126 to 227 s to wait. Its link has no such limit. Peers had heard nothing
from it for 16 and 34 s. No answer was wrong. It was not tried on a quiet machine or on 0.2, nor watched to its end.

**Cause,** a guess from the code. `UplinkRate` takes packets that sat out the cut for a queue, and cuts the rate to what was delivered, which was next to nothing. A round ends only once
most paths have been timed, and at that rate with 19 peers it takes many seconds. `Endpoint` forgets a cut only when no circuit to a hub is left.

**Left to try.** No fix has been tried. Delivery that was measured across a silence should size nothing.

**Test.** None yet. `DamagedLinksTest.aHubWhoseLinkFadesAndDiesDoesNotGoOnAtTheFadedRate` has the case in which all links end.
