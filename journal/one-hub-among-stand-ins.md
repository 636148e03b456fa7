# One hub at real speed, among stand-ins

## The problem

[Slow motion](slow-motion.md) needs 32 quiet cores, and makes pauses, syncs and cold starts look four times too short. Work on a
hub's CPU needs an answer in two minutes, on four cores.

## The design

`muster scenario one-hub FILE` runs one real hub with the runner, lean units and readers of any scenario. The runner's process plays the other hubs.

| Part | Choice | Why |
|---|---|---|
| A stand-in's links | The product's `Network` and `Port` | A change to packets or parity is measured with no change here |
| Its protocol | A hundred lines that greet, report, sign and answer pulls | Fifty-nine real nodes would take over fifteen cores |
| Bundles | Signed in advance, from the scenario's own records | The stand-ins are warm, and keep time |
| Delay and loss | At the stand-ins, both ways | The hub's threads then hold no emulator |
| Which hub | The one whose share of the records is nearest to even | It sends as many packets as the mean hub, though it relays nothing |
| Stand-ins' links with each other | Made, and idle | They can then relay for the real hub, whose first guess at its uplink is low |

## Does it resemble one of sixty?

At 41d5450c, `peak.json`, seconds 20 to 40, one run on a busy machine. The other column is a profile of an ordinary hub among sixty real ones in slow motion.

| | Among stand-ins | Among real hubs |
|---|---|---|
| CPU a record, without compilers, µs | 58 | 64 to 68; 60 on separate machines |
| `datagrams`; `node`; `head-check` | 16; 15; 10 | 16; 18; 11 on separate machines |
| Allocation a record | 11.5 kB | 14 |
| Packets in, and receipts out, a second | 14,300; 1,370 | 14,600; 1,200 |
| Wake-ups a second | 3,100 | 3,900 |

Sampling is what it lacks most: 0.5 µs, against 2.4.

## What it showed at once

- Started cold at 20,000 records a second, the hub signed in time only from its fifth second, and used over 85 µs a record for ten.
- With the 15,000 units of `crowd.json`, the hub ran out of heap within 14 s, even at 3,000 records a second.
