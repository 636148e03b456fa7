# A slow peer is cut off at one point, and a hidden one is pushed to

## Holes

The transport dropped each live message that had waited 3 s, whoever it was for. A slow peer thus got a stream with holes in it, which
filled its link and saved nothing. That happened even to peers that every save needed.

With [a window](one-window.md), a needed peer can never have more than the origins' windows waiting, so nothing need be dropped for it.
For the others, `Mesh` drops all that waits at once, when the oldest has waited 2 s and enough other neighbours keep up. It then counts that peer as
outrun, so neither this hub nor its relaying sends it more. The cut lasts 1 s, and until the path is clear.

A limit in bytes, with a cumulative acknowledgment for each origin, was the plan. It needs a new message, and with 60 origins even 256 kB each
is a minute of stale records on a link of 2 Mbit/s. It was not built.

**What failed.** A relay cannot tell from its own queues who is needed, since its queues to the others may just be empty. With records of
1 MB on downlinks of 1 Mbit/s it cut everybody off in turn, and 1,369 chunks were dropped. A large record on its way now explains any wait, up to 3 MB.

A cut that grew fourfold each time kept the hubs beyond a full link between two regions unserved long after one copy across it had ended the queue. Half of their messages were late.

**Left.** When a cut ends, the first pushes lie beyond what the peer has pulled, and wait in its memory for a round trip or two.

## Large records

The first hub to have a large record lists it many seconds before the last has it, and the rest then pulled a second copy. With uplinks of
1 Mbit/s, 28% of all records came twice. Pulls now wait while a large broadcast is arriving on a thin link. None came twice, and the median save fell from 34 to 16 s.
Chunks can be forged, so they delay pulls by 30 s in all, until a large record has really been stored.

## Behind NAT

Eight of ten hubs reach only the other two. A hidden hub got another's records by an inventory, a grace and a pull.

The origin could hand each chunk to the hub on each route. But with twelve open hubs, a thin origin would send twelve copies. Instead the open hub
pushes on what it receives, to the neighbours whose inventories it already passes on for that origin. That needs no new message, and costs the origin nothing.

The first records also waited 9 s, because a link that has been cut seems to be up for that long, and no route was sought meanwhile. A link that has
been silent for 750 ms beyond the transport's own limit is now routed around, and used again as soon as it answers.

| `behind-nat.json`, simulated | Save, p50 / p99 | Longest stall | Bytes that were pulled |
|---|---|---|---|
| 0.4.1 | 525 / 7,923 ms | 9.3 s | 26% |
| With the window alone | 524 / 7,769 ms | 8.9 s | 26% |
| With both changes | 226 / 1,299 ms | 2.9 s | 1% |

The two were not measured apart. The median is the forwarding's, and the tail the routing's.
