# One lost packet on a route cost a second of inventories

Status: fixed

**Found by** a log of every message in `DamagedLinksTest`'s two regions.

**Cause.** Each hop of a route resends, so a later update overtakes the lost one. Only updates on a direct link could wait for their base. A routed one forced a resync, of which there is at most one a second.

**Fix.** All updates may wait. [thin-links-that-overflow](../thin-links-that-overflow.md) has the figures. No test is aimed at it alone.
