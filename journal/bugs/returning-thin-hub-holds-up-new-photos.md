# A hub that caught up on a thin link held up new photos at a wide one

Status: fixed

**Found by** a trial of [the turns on a hub's link](../files-on-poor-links.md), with a script of this name. Those turns caused it, and no release had it.

**How it showed.** One hub of three came back on 128 kbit/s and fetched many small shares. A new photo at a wide hub then waited, although two wide hubs could save it at once.

**Cause.** The wide hub had shown only the thin hub's rate, so it took its own uplink to be full. It would try another peer after a wait. But that wait grew with each transfer, also of one peer, and began anew whenever one began or ended.

**Fix.** A new file never waits for a repair. The wait counts peers, runs from the last trial, and is short for a hub that was far faster last time. The random test then showed that a long break cost transfers their turns, so they now keep them.

**Cost.** On a link that is truly thin, a new file and a repair share it.

**Test.** `ThinShareLinksTest.hubsThatCatchUpOnThinLinksHoldUpNoNewPhoto`. One of its four cases failed before.
