# A large record never crosses a hub's link that keeps breaking

Status: fixed

**Found by** the script `large-record-never-crosses-a-hubs-modem`.

**How it showed.** A hub's modem of 64 kbit/s hung up every 20 s. Its unit wrote a record of 250 kB, which is 31 s of that link, and then a road closure. Neither was ever saved, and the other hubs' complete reads still had the road open. In the other direction, such a hub could not fetch a record of that size, and stayed `provisional`.

**Cause.** [Records went in parts](redialling-modem-never-saves-large-record.md) only from a unit to its hub. Between hubs a record travelled in one `Bundle` or `Pulled`, and the part that had arrived was freed with the circuit.

**Fix.** Once an answer to a pull has been cut short, a hub pulls large records in parts, which outlast the link. A hub that cannot push a large record has one peer pull it.
[The design](../large-records-between-hubs.md) has the rules and the numbers.

The script took 140 s in one run, and 263 s on full cores, which we did not trace. With `down` it took 93 s. On real hubs, a change of the roster of 186 kB also crossed 48 kbit/s that hung up every 12 s. It took four breaks and 402 kB. That has no test in the repository.

**Cost.** Three new messages, which are not sent to a hub of 0.5.0. So nothing resumes on a link with one. After a break, the next large record from each donor takes about four more round trips.
Parts are kept in memory, at most one record for each peer, so a hub that restarts begins that record again.

**Test.** `LargeRecordsTest` draws links, breaks, records and liars, in each direction, and bounds the time and the bytes. `BreakingLinksTest.aLargeRecordLeavesAHub` is the script's story.
