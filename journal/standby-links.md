# A standby link for busy units

## The problem

On sixty machines the worst 10 s of `peak.json` were the kill of `h0`, whose units had a p99 of 1,152 ms. The timed simulator gave 741. A unit learned of the
death in half a round trip, and then spent three more on TCP, TLS and its hello. On real machines all those units also shook hands at once, in code that had not
run for minutes. Meanwhile the busiest unit piled up 1 MB a second.

A second cause showed in the code. A hub's welcome listed only records whose heads it had [checked](lazy-checks.md). So a unit sent again what the hub already held. One that only
asked for a quote could take a sound hub for one that was behind, and stay away from it.

## The design

- A unit that has written 4 kB a second for 3 s opens one more link, to its next hub in order. It says hello there every 25 s, and hangs up once it has been quiet that long.
- Whenever it would dial that hub, it says hello again instead. A failover tries that hub first. Every rule for leaving and choosing hubs is as it was.
- A hub that loses a comparison of quotes becomes the standby, if there is none.
- No standby is opened within 2 s of a move, while saves are late, or on a full link. One that fails is replaced after 5 s, then 10, and so on.
- A hub checks the unit's newest head before it welcomes it.

No message is new, so hubs of 0.3 serve as standbys too.

## Measured

Sixty hubs in the timed simulator, with the load and links of `peak.json` and `--cpu-factor 0.3`. Each row is one run, and the first has its kill 3 s later than the others.

| | Acknowledgment of `h0`'s units, p50/p99 ms | The slowest record |
|---|---|---|
| Before | 223/741 | 997 |
| Standby links, and the welcome | 238/546 | 778 |
| With the [new budgets for copies](who-sends-the-copies.md) too | 226/424 | 535 |

A record that was about to be saved when its hub died cannot take under about 410 ms: 180 lost, 54 for the hello, and 180 again.

Six real hubs on emulated links, with 12 units and on a busy machine, ran twice each in turn. The p99 of the dead hub's units was 420 and 563 ms before, and 255 and 227 after.

## Not built

- **Sending with no hello.** It would save 54 ms, but the unit would have to send all that is unsaved again. For the busiest, that takes longer.
- **A shorter wait for a frozen hub,** which is 350 ms at least. A lost packet and a pause together take 250, and a needless move of the busiest unit delays others.
- **Standbys for all.** Ten thousand more connections would serve records that are seldom under way when a hub dies.
