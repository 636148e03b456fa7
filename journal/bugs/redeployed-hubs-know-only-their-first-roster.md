# Hubs that are set up again use their first roster's smaller quorum

Status: not a bug

A lead from the independent test of the core at 9e082f60, read in the code and not run.

A cluster of three grows to nine. Two of the first three are destroyed, set up again from the folders that `init`
made, and reach no other hub. They are `W` of the only roster that they know, so they count, and prove it empty.

No rule can tell them from a new cluster: their folders and all that they hear are the same, byte for byte, as on the
true first day. Waiting for all three would fail in the same way if all three were set up again. It is the case of
[retired keys](../../docs/guarantees.md#retired-keys), the images of `R` hubs of a past epoch. They are lost as soon
as they reach a hub that has seen them, and a unit or a pin with a later roster refuses their proofs.
