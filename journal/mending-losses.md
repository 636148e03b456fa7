# Mending losses with no round trip

## The problem

At 1% loss a resend costs a round trip, and holds up every later run of the same log. In the simulator the busiest unit, `u0`, had 30 of the
37 slowest saves. Its link had parity already, and reading the code showed three ways past it:

- A batch of 14 packets had one parity packet for each ten, so about 0.6% of batches lost two of a group. Each held up the next three.
- A lost parity packet left its group in the receiver's sum, which spoiled the next group.
- A unit's messages arrive in order, and only receipts had parity. So a lost credit held up the receipts behind it.

A fourth fault was hidden: a mended packet left no gap in acknowledgments, so a sender with good parity took its path for clean.

Figures are p50/p99 in ms from the timed simulator, one run each. A p99 moves by 10 to 15 ms with any change of timing.

## Units' links

A group now ends with two parity packets where one would leave over 0.05% of groups unmended. They are a plain sum and a weighted one, as in RAID 6.
The field is GF(2^64), so the weighted sum costs one shift for each eight bytes, and neither end keeps the packets. A sliding window of random
sums would mend more, but needs copies at both ends, and mends a second loss only with the next batch.

Release 0.3 needs no negotiation. The first parity packet is unchanged, and the second has a negative count, which matches no group of its own.
The count of mended packets goes in a byte of the acknowledgment that it ignores. Parity follows the loss so measured, and stops below 0.1%,
or when the path has a queue of 100 ms.

Twenty hubs, 300 units, 6,700 records a second on the links of `peak.json`:

| | Acknowledgment before | After | Wire bytes before; after |
|---|---|---|---|
| 1% loss | 195/290 | **193/257** | 1.346; 1.347 |
| Another seed, and 4% on what units send | 197/315 | 195/285 | 1.341; 1.333 |
| That seed at 1%, with 20% for 0.4 s at half of the hubs, the units, and the other half | 197/338 | 196/327 | 1.347; 1.337 |

**Parity does little for a burst.** The seconds of those three had a p99 of 419, 377 and 355 before, and 420, 345 and 353 after.
Resends mend them, and the next second is normal.

## Links between hubs

A flight of 20 ms has about four packets, so parity for each would cost a quarter. But losses matter only on the busiest paths. One that carries `u0`'s
records has 60 packets in a round trip, and so a loss outstanding 45% of the time, while a save in one hop needs 20 of about 23 such paths.
A light origin's signers are held up a tenth of the time, and it has many to spare.

So a path gets parity only while it sends 14 packets in half a round trip. A group then runs across flights, and ends with the first that completes 14.
A path with a queue of 25 ms gets none, nor does an uplink that has yet to carry 32 Mbit/s. At first only one that had been found full went without, and a backlog on
links of 10 Mbit/s then took 5.88 wire bytes for 5.57. The race below is from before both rules for uplinks.

Sixty hubs at 20,000 a second, bundles every 20 ms, units spread evenly, seconds 5 to 12:

| | Acknowledgment | Report-to-proof | Wire bytes | Packets a second |
|---|---|---|---|---|
| No parity for live records | 194/295 | 199/298 | 1.305 | 15,400 |
| **One for 14** | 193/279 | 196/285 | 1.336 | 15,700 |
| One for 9 | 192/273 | 195/286 | 1.377 | 16,000 |
| One for 14, and an empty packet 3 ms after each flight, to show a lost last one | 193/269 | 197/270 | 1.347 | 17,600 |

The empty packet may be worth 10 ms, but takes 12% more packets. The simulator hardly feels that, and real machines, whose tail is waiting for a core, do.
It is in `8630bbb7`, with duplicates of small control messages. The race of those did not finish. They should gain
nothing, since a save needs only 21 of about 32 receipts, and a proof 41 of 60 reports.

The same parity was first tried while most hubs got `u0`'s records through relays. One for 8 then gained 5 to 8 ms for 0.06 to 0.07 wire bytes,
and was taken out until bundles went first-hand (`849f8716`).

**Parity across origins was not built.** It cannot beat links that lose nothing. In an earlier round of this race those took report-to-proof from
202/317 to 191/283, and parity on the busiest paths has most of that. What is left is about 5 ms at p50. It would need packets that are the same at every hub,
and so a new format, a store of recent bundles, and a rule for helpers that lie.

## Two things that looked like loss

With no loss on any link the acknowledgment's p99 was still 284, and one second had 530.

- **A unit that moved began again at 4 Mbit/s,** and `u0` makes 8. The first guess now rises to 16 for round trips under 75 ms. The second of that move stood out in four runs before, with a
  p99 of 530 to 597, and in four afterwards, with 302 to 367.
- **A circuit's turn was eight packets,** so every copy of a bundle of 14 ended in the second pass. Live records now get 32. By itself that took the
  acknowledgment from 195/312 to 195/296, which is barely more than noise; arithmetic gives 3 ms.

## Wrong guesses

- That a first race showed parity gaining 30 ms in steady seconds, which was more than lossless links gained. A hub's budget for first-hand copies goes by the bytes that it
  receives, parity included, so `u0`'s hub had probably just passed the mark for saving in one hop.
- That 13 more bytes of room in every packet were harmless. Two tests of the rate's control failed on that alone, so only units' packets leave it.

## What is left

The pacer of a hub whose link has never been full runs at about three times the link's rate. So a busy hub's flight queues in the link, for up to 30 ms, and its
receipts wait behind it. Finding the link's size from the delays within one flight would let them pass.
