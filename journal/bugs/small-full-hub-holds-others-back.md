# A small full hub holds the others back

**Found by** the script `small-full-hub-holds-others-back`, which tested the fix of [a healed partition that fills every disk](healed-split-fills-every-disk.md). No release had it.

**How it shows.** One hub of three has a far smaller disk, which fills. With every hub in reach, a unit is refused while the others have over 150 MiB free. The rule says about 100.

**Cause.** `PeerRoom` took all that a peer had not listed for the start of a partition. A full hub never lists more, so the room kept back for it grew with every record.

**Fix.** A hub that is heard to be full takes nothing from units, so what was written until then keeps no room back. Leaving full peers out of the sum was rejected on paper. It would free the room for what a hub took in a partition before it filled, and count the whole gap as soon as the hub had room again.

**Test.** `SharedRoomTest.noRoomIsKeptBackForTheTimeInWhichAHubWasFull`. The older test of a small disk missed it, because its other disks had no limit.

**Cost.** None.
