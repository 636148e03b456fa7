# The crowd on sixty machines, again

## The question

Written before the machines were borrowed.

`crowd.json` [collapsed at its peak](sixty-machines-after-the-flat-path.md#the-crowd) for want of cores. Does it still, after [the work on its CPU](cpu-in-a-crowd.md) and [its reads](reads-in-a-crowd.md), and what limits it now?

One machine cannot say. Stand-ins do not slow down for a hub that lags, so one hub among them shows no collapse. Sixty hubs at a seventh of the speed filled all 32 cores, with no faults and no samples,
and the whole file does not fit that machine's disk. The file names 60 hubs of four cores.
