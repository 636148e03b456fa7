# A path that gets longer

## The problem

When round trips between hubs jumped from 80 to 620 ms, saving nearly stopped. Three parts each take the least delay that they
remember for the empty link: a hub for 30 to 60 s, a circuit for 5 to 10 s, and a unit for as long as its connection lasts. In the
[model](thin-links.md#how-we-looked), hubs saw a queue of 260 ms while their uplinks were empty, and cut their ceilings to under 1 Mbit/s.

The model is in 54976c2. Unless said, it has 11 hubs, 200 units and 2,000 records a second, and the jump brings 5% loss.

## Options

| Option | Result |
|---|---|
| Forget sooner | Not run. A real queue would be forgotten as soon |
| Believe a rise only if both ways show it | Not run. One way can change alone, and overload fills both |
| Fall silent, and probe | Not run. A hub would have to stop all its circuits at once |
| Each peer's delay starts afresh once it has stayed level | Saves recovered in 12 s, and proofs not in 20: inventories stayed slowed, and some ceilings stayed cut |
| **Level delays are votes, and the hub starts afresh for all its peers** | Chosen (`Plateau`). Both recovered in 4 to 6 s, before the guards below |
| That, and the windows for saves and backlogs reopen too | The worst 2 s were the same, and saves recovered 2 s sooner. Not kept |

Senders already back off, so that is the probe. Only the hub-wide verdict changes a hub's conduct, which makes it easy to show that it
never fires in other runs.

## Figures

Report-to-proof, p50/p99, from 4 s before the jump to 22 s after it. "Never" is not by 8 s after the load. One run each, or a range over three seeds.

| Jump | Before | Now | Started on those links |
|---|---|---|---|
| To 620 ms | Never | 2.2 / 3.5 to 5.2 s | 2.2/2.9 s |
| The same, no loss | Never | 1.3/2.1 s | 1.3/1.7 s |
| The same, with loss, and back after 10 s | 1.8/12.5 s | 0.2/4.8 s | |
| To 620 ms and 30 Mbit/s | Never | 2.5/7.7 s | 2.3/2.9 s |
| To 200 ms, 1% loss | 5.5 s/never | 0.44/0.86 s | 0.44/0.59 s |
| 60 hubs at 460 a second, for 16 s | Never | 1.8/2.6 s | 1.8/2.6 s |
| Units' round trips, to 640 ms | 0.9 s/never | 0.8 / 4.3 to 5.4 s | 0.8/1.5 s |
| Two hubs alone | 0.2/4.1 s | 0.3/1.4 s | |

In the last row the p90 of saves rose from 0.2 to 0.7 s. We think that the two hubs used to shed their units, and now keep them.

Six real hubs on emulated links, in one run each of `longer-path.json`: 6.5 s/never before, with 89% of reads complete, and 1.1/2.4 s
with all complete. The p99 of saves fell from 26 to 2.1 s.

Short models of `peak.json`, with and without stalls, `slow-hub.json` and `blackout.json` gave the very same figures as before, on three seeds each.
So did one seed of `thin-links.json`. In the other two a few circuits and units were fooled, and the p99, which is the returning units', went from
12.2 to 12.2 s and from 11.4 to 11.7 s.

## What fooled it

- **An echo is repeated while inventories are lost**, which is a perfectly level delay. A hub whose uplink had collapsed took that for a longer path.
- **A queue that overflows is level.** A circuit now discounts heavy loss. In a flood over thin links, 10 verdicts among 3,540 circuits are still wrong; there were 96.
- **Large batches on a thin link are steadily late.** So units need a rise of 250 ms, and below that they go on looking for a better hub.
- **A catch-up holds a short queue level on purpose.** An existing test found that. A hub now ignores a rise that it would not back off from.

## Wrong guesses

- That thin links had collapsed in the product since they were last modelled. The old model did not raise the event on which hubs now relay.
- That skipping repeated echoes had changed the peak's figures. A change to the model had renumbered its sessions.

## What is left

The first 4 to 12 s after a jump have a p99 of up to 8 s under load. A longer path to a quarter of a hub's peers or fewer is still taken for a
queue, and so is any while most hubs are short of CPU. Near hubs that become distant were not tried.
