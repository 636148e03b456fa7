# How few packets a record needs

## The problem

On sixty machines a hub's `datagrams` thread took 12.6 µs a record, and the virtual network about a core more. Both go by the packet: together about 85 µs for
one sent and one received. So 1,000 packets a second are worth 4 µs a record, and the whole of the transport's Java code is worth about 2.5.

## What there is to count

Sixty hubs in the timed simulator, with the load and links of `peak.json` and `--cpu-factor 0.3`, seconds 5 to 9. A private probe sorted the packets as they left.

| For each hub and second | Before | Now |
|---|---|---|
| Full packets to hubs | 10,202 | 10,281 |
| From 400 to 1,350 bytes: ends of bundles, and 290 reports | 2,212 | 2,070 |
| Smaller: receipts, and ends of bundles | 1,948 | 1,231 |
| Parity to hubs | 607 | 617 |
| Bare acknowledgments to hubs | 195 | 174 |
| To units, about four for each batch | 846 | 850 |
| **All** | **16,007** | **15,220** |

Messages have 16.6 MB a second, and a packet holds 1,409 bytes of them. So **the floor is 11,800 packets,** or 0.59 a record, and we are at 0.76. Units and parity are 1,100
of the gap. The rest is packets that leave part full because a save waits for them.

A record also costs 0.76 `sendto`, 0.8 `recvfrom`, and 0.03 wake-ups of this thread. On its way in it is copied three times: by the kernel, by the JDK into the heap, and into its
message. In a profile of `scenario one-hub` on a busy machine, the thread spent 22% sending, 19% receiving, 16% in the cipher and 5% decoding bundles. Nothing else had 4%.

## What each change gains

One run for each row. The acknowledgment has 140,000 samples, and its p99 moves by about 5 ms with any change of timing.

| | Acknowledgment, ms | Packets | Verdict |
|---|---|---|---|
| Before | 179/256 | 16,007 | |
| Without batches after 7 ms | 181/270 | 15,925 | They stay: 14 ms for 0.5% |
| Without parity for live records | 181/266 | 15,724 | It stays. It saves 230 receipts a second too |
| Bundles that wait up to 45 ms, not 35 | 185/257 | 15,309 | Not taken; see below |
| Packets of 1,472 bytes (fbc9629f), with most of the [new budgets](who-sends-the-copies.md) | 179/250 | 15,903 | Taken out |
| And a bundle leaves when its last packet is full, with fewer copies from busy hubs | 177/240 | 15,723 | Kept |
| The same at 1,452 bytes | 177/239 | 15,825 | |
| **And copies for hubs that do not sign share packets** (6f7ae653) | 177/238 | 15,220 | Kept |
| And so do relayed copies, if the origin saves in one hop (89976396) | 177/239 | 14,981 | Taken out |

- **Filling the last packet.** In a busy cluster the wait is 35% shorter if that packet is full, and 35% longer if it is nearly empty. It counts bytes before compression, so it gains nothing for text.
- **Sharing packets.** The end of a copy that no save waits for stays until the next message on that path, or for 0.4 round trips. A proof needs it only once
  another hub's report lists it, and that report has half a round trip to go. The median proof was ready after 158 ms, against 157.
- **Relayed copies** have spent that slack already. Holding them made the median proof 5 ms later.
- **Larger packets** also broke two tests of the pacer on thin links, as 13 bytes [once had](mending-losses.md#wrong-guesses). That was not traced, for a gain of 0.6%.

## Longer bundles: undecided

With bundles that wait up to 40 ms and fill their packets, a fifth of all bundles and receipts go, and 600 packets. That is about a tenth of a core, for 7 ms at p50 and 9 at p99.
On machines that are 70% busy we reckon the two about even. Only a race on full cores can tell, and none was run. The same holds for the two rows above that begin with "without",
though they save too little to matter.

## Not built

| Idea | Why not |
|---|---|
| Batched system calls, and segmentation offload | On real machines they [saved 0.01 to 0.03 core](cpu-at-peak.md), and need a second socket layer |
| Every hub signs, and receipts leave only with its bundles | By arithmetic it saves 650 packets and costs 1,200 signatures: a gain of 0.03 core |
| Heads without their root, which a receiver can work out | 2% of the bytes at peak, and 4% in a crowd. But a run beyond a gap needs it, for the manifest |
| Receipts in one packet, with their path sent ahead | One of a batch's eight packets, for a new format between hubs and units |
| No parity for quiet units | Two of those eight, but 3% of their saves would wait for a timeout |
