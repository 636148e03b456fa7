# A hub that needs a far witness is never complete under load

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** With near neighbours and a needed witness 3 s away, the hub stayed `provisional` while
records flowed.

**Cause.** It signed every 8 ms, kept its last 256 inventories, and so no longer knew the one that the far hub
echoed.

**Fix.** An inventory is kept for as long as the slowest path may take to echo it, up to 30 s and 4,096
inventories. Keeping all for 30 s, or until every peer had echoed past them, both failed `SabotageTest`'s bound
on memory.

**Test.** `DamagedLinksTest.aHubWithNearNeighboursProvesWithAFarWitness`, which fails without the fix. The script exits with 0.

**Cost.** Up to 4,096 inventories in memory, in place of 256.
