# A hub stopped when it took in over 48 MB a second

**Found by** `muster large-store`, in the first half minute of its fill. No release had it.

**How it showed.** The hub stopped with an `IllegalArgumentException`, and the command said only "the hub is stopping".

**Cause.** While cores are short, the save window has a floor of 0.7 s of the hub's share of the cluster's traffic. At a high enough rate that floor passed the window's limit of 32 MiB,
and `Math.clamp` throws if its bounds cross. A hub of a larger cluster was open to it too, if its own units wrote that much. Nothing was lost.

**Fix.** The window's measures are capped at its limit. The other calls of `Math.clamp` in the protocol and the transport whose bounds vary were read, and none was seen to cross.

**Test.** `SaveWindowTest.noMeasureTakesItPastItsLimit`.
