# A narrow link between two regions of four hubs stops saving

Status: fixed

Found by an independent test of the core and links at f6152732. It is [an earlier bug's](narrow-link-full-of-inventories.md) link and
load, with eight hubs in place of five.

**How it showed.** With 256 kbit/s between the regions and 20 records of 100 bytes a second, a unit saved 22 of 1,686, and the far hubs
stayed `provisional`.

**Cause.** The earlier fix spaced reports on a full path, but not bundles. Each record still crossed in a bundle of its own, once for each far
hub, and four receipts came back. With two far hubs that just fitted. The test's guess, the circuits' least windows, was not needed to explain it.

**Fix, test and cost.** As for [routed manifests](routed-manifests-fill-narrow-link.md). The script is right on real hubs.
