# A large record never crosses a hub's link that keeps breaking

Status: open

**Found by** the script `large-record-never-crosses-a-hubs-modem`.

**How it shows.** A hub's modem of 64 kbit/s hung up every 20 s. Its unit wrote a record of 250 kB, which is 31 s of that link, and then a road closure. Neither was ever saved, and the other hubs' complete reads still had the road open. In the other direction, such a hub cannot fetch a record of that size, and stays `provisional`.

**Cause.** [Records go in parts](redialling-modem-never-saves-large-record.md) only from a unit to its hub. Between hubs a record travels in one `Bundle` or `Pulled`, and the part that has arrived is freed with the circuit.

**Test.** `BreakingLinksTest.aLargeRecordLeavesAHub` is expected to fail. Its cuts last 20 s, to end the simulated connections. The other direction has no test.
