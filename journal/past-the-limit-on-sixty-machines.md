# Past the limit, on sixty machines

## The questions

Written before the machines were borrowed.

`past-the-limit.json` and `two-provinces.json` each name sixty hubs of four cores. Thirty-two cores cannot play either at real speed, and in slow motion the second overloads them before its first fault.
Slowdowns have passed the small tests before, and shown only here. So no smaller cluster will do.

1. Where does the time go in 4a2463d3, which has the fixes since 0.5.0 and no work on speed? It relays a backlog from before a restart, budgets its reads and indexes more, and none of that has run on separate machines. Which methods take a hub's CPU?
2. Once the first changes for speed are in, do they gain beside 0.5.0 on the same machines, and what limits each file next?
3. What do the final build and 0.5.0 give, in turn, on the same machines?

The machines are given back between these questions.

## The method

Each hub had a virtual machine of four AMD EPYC cores, with its readers. Units shared twelve more, and packets had 1,500 bytes. For `past-the-limit.json` the network itself applied the delay, the loss and the hubs' caps.
For `two-provinces.json` links were emulated and units lean. Each machine's `/proc/stat`, `/proc/pressure` and bytes sent were read every 5 s, and async-profiler sampled four hubs and their readers twice for 20 s.
The virtual network takes about a core of each machine. Latencies are p50/p99 in ms. For a span of seconds they are the median second's.

The limit of a latency is the sum of the links' delays and syncs, with their loss and caps, and with no batching or CPU. The ideal of a drain is that of the [judge's fluid scheduler](judge-of-waits.md).
