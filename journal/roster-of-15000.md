# A roster of 15,000 units

Each command was run once, against three real hubs, on 32 cores at a load of about 25. Times include the JVM's start: `keygen` took 0.7 s. The roster is 725 kB.

| Command | Seconds |
|---|---|
| `roster create`, 10,000 units | 3.4 |
| `roster add --hub` of 5,000 more, and `submit` | 2.5 and 4.1 |
| The same for one more unit | 1.8 and 1.9 |
| `join --via`, and the unit's first `append` | 1.8 and 2.2 |
| `status`, and with `--units` | 1.6 and 1.8 |
| `roster show` | 1.5 |

None needs work. The worst cost is sending a large change to the units. By arithmetic, 5,000 enrolments are 240 kB, so a hub with 167 units sends 40 MB ahead of live records, which is 16 s at 20 Mbit/s.

A unit that writes cannot be made to wait for it. A receipt's standing names the hub's whole roster, and the unit counts the receipt only once it holds that. The cure would be a standing that names
only the last change of hubs, which alters what a proof rests on, and was not tried. So enrol thousands of units before the peak, or a few hundred at a time.

Quiet units can wait, so `RosterSpread` sends them a change in turn, at 256 kB/s for each hub. One that speaks, even by a heartbeat, gets it at once. That spreads the 40 MB of quiet units over the 30 s
between heartbeats. `UnitRosterTest` holds the rule. The gain in other units' waits was not measured.
