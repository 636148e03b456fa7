# Hubs took over 30 s late after their damage had ended

**Found by** `GivenUpLogTest` [with one slow hub](../stalled-tests.md).

**How it showed.** After `--give-up`, hubs often took over `max_age` late, though their newest inventories had no gaps.

**Cause.** `Coverage` took each hub's oldest inventory that it could use. One that named a damaged log vouched for nothing in that log, and hid the later ones until it aged out.
Proofs and recovery from a lost disk go by the same rule.

**Fix.** An inventory that names damage gives way to a later one that names less and has no other gap.

**Test.** `DeclaredLossTest.hubsTakeOverOnceTheirDamageEndsThoughEarlierInventoriesNameIt`, in which the damage is mended.
Giving it up showed no delay in 48 simulated runs. By reading, that takes an inventory signed between the syncs of the notice and of the cut, which real threads allow.
The run with a slow hub was not repeated.

**Cost.** None measured. Without damage, the same inventories are taken.
