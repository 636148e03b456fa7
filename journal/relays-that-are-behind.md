# Relays in a shortage, and hubs that are behind

Figures are from the timed simulator unless they say otherwise. The work is not finished, and neither is this page.

In `two-provinces.json` on sixty machines, a hub that went over to pulling relayed nothing, so the remaining relays filled and fell behind too.
In `past-the-limit.json`, relays waited from 0 to 228 ms to send, while their uplinks were a fifth idle.
