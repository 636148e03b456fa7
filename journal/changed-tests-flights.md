# Tests that the new timers outdated

| Old | New | Why |
|---|---|---|
| `CpuUseTest.batchesGrowBeforeTheCoresAreFullAndShrinkAfterwards` | `LinkMonitorTest.aLagThatLastsMakesUnitsGatherUntilItHasGone`, `BatchingTest.unitsGatherInProportionToTheLag` | It demanded the 500 ms wait with no lag that [was the fault](how-long-units-gather.md) |
| `CpuUseTest.coresThatAreFullOfOtherWorkDelayNoUnit` | `LinkMonitorTest.aDeepStallOfHalfASecondDelaysNoUnit` | The use of the cores is no longer read at all |
