# Tests that the new timers outdated

| Old | New | Why |
|---|---|---|
| `CpuUseTest.batchesGrowBeforeTheCoresAreFullAndShrinkAfterwards` | `LinkMonitorTest.aLagThatLastsMakesUnitsGatherUntilItHasGone`, `BatchingTest.unitsGatherInProportionToTheLag` | It demanded the 500 ms wait with no lag that [was the fault](how-long-units-gather.md) |
| `CpuUseTest.coresThatAreFullOfOtherWorkDelayNoUnit` | `LinkMonitorTest.aDeepStallOfHalfASecondDelaysNoUnit` | The use of the cores is no longer read at all |
| `BatchingTest.atPeakEveryBundleLeavesWithinHalfARoundTripAndTheLargestSoonest`: 20 ms for 6,000 bytes, and 10 to 15 for a million | The same bounds on the mean over nearby sizes, within 1 ms, and `inABusyClusterABundleWaitsToFillItsLastPacket` | The wait now [depends on how full the last packet is](counting-packets.md) |
