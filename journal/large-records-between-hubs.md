# Large records between hubs

## The problem

A record may have 1 MB, and a hub's modem may carry 150 kB between two breaks. Whatever was one message of one circuit [never arrived](bugs/large-record-never-crosses-a-hubs-modem.md).
On a steady thin link it did arrive, but every other unit's records waited behind it.

## The options

| Option | Why not, or why |
|---|---|
| Let a message outlive its circuit, in the transport | Not built. The protocol gives up a pull or a push when the link ends, and its repeat has other bytes and often goes to another peer. Both would then cross |
| Name blocks by their hashes, and skip those that the receiver has | Not built. Messages are compressed whole, and a push goes in chunks through whichever relays have room, so no one peer gathers them |
| List the record at once, so that peers pull it | Not built. Every peer would pull it through the one thin link, and the hub would be no witness meanwhile |
| Pull in parts always | Not built. It costs round trips and a log's parallel pulls on links that never break |
| **Pull in parts after an answer was cut short, and ask one peer to pull in place of a push** | Built. One mechanism serves both directions, and the roster, forks and repairs too, since all of those are pulls. A sound link never uses it |

## The rules

- **When.** A pull that is given up after its donor's answers had begun sets the size of a part to 8 kB, for all donors. From then on an answer ends at a larger record, and only names it.
  The size follows what that donor delivers in 2 s and two round trips, from 1 kB up. Past the largest record, pulls are as before.
- **Which.** The oldest `b + 1` named records are pulled, and one more for each 32 kB/s that arrives. Parts take no room in the pull window, so neither they nor small records can starve the others.
- **Outward.** A record over 8 kB is pushed at most twice, and not at all if that would fill the uplink for 5 s. The hub then offers it to the peer with the most room, each second, and lists it once that peer does.
- **From whom.** One peer keeps the job while it is on course: 4 s to begin, and 4 s more for each sixteenth. Its successor has twice as long. So there is no fixed deadline, and a peer that trickles loses the job.
  While the hub's own link has a queue, that time runs at an eighth.
- **Lies.** Only the whole record can be checked against the unit's head. A new donor goes on from the last one's bytes. If such a record proves false, nobody is blamed, and each later donor starts afresh and answers for all of it.

## What each change gained

`LargeRecordsTest`, with cuts of 10 s. The figure is all that crossed the thin link, over the records' size. It includes handshakes and inventories.

| Draw | First build | Slower clock on a full link, 4 s, and offers that lapse | And a new donor keeps the bytes |
|---|---|---|---|
| 21: out, 64 kbit/s, up for 13 s, 3 peers | 5.32 | 2.33 | The same code |
| 13: out, 32 kbit/s, up for 20 s, 3 peers | Not done in 1,005 s | 4.60 | The same code |
| 9: out, 256 kbit/s, up for 27 s, 4 peers | 1.65 | 1.27 | The same code |
| 14: in, 256 kbit/s, up for 23 s, 6 peers | 1.79 | 2.71 | 2.04 |
| 10: in, 64 kbit/s, up for 25 s, 6 peers, one corrupts | 2.71 | 4.78 | 3.71 |
| 24: in, 64 kbit/s, up for 13 s, 6 peers | Not done in 468 s | Not done | 6.30 |

In the trace of draw 13, the parts themselves come to little more than the records. The rest is the upkeep of the links.

On a steady uplink of 128 kbit/s, with a record of 250 kB now and then, the median record was saved in 0.4 s. It was 4.9 s, and small records waited up to 25 s.

## Wrong guesses

- **That 2 s is time enough to begin.** After each break, handshakes and whole inventories fill a thin link for 3 to 9 s. The job moved from peer to peer with a tenth done.
- **That an offer should stand while its link is down.** A peer that had lost the job then went on pulling after every break, and three shared the link.
- **That one donor should give all of a record,** so that blame is exact. Links come back one by one, seconds apart, and a donor that was late lost all that it had given.
- **That the simulator had all the traffic.** It leaves out audits. On real hubs the inward case still failed: an answer with only a part passed for a refusal, and the audit that followed pulled the whole record.
  An audit now asks for the first 4 kB of a large record, so no routine audit fills a modem either.
- We had expected a slower clock to help in both directions. Inward it made two draws worse. We did not trace those.

## What is left

Each new link starts with a handshake and a whole inventory, about 15 kB for each peer in these draws. An inventory is signed anew each time, so it cannot go on where it stopped.
A link that carries less than that between two breaks, for all its peers together, moves records slowly or not at all.
