# Which units a hub calls silent

A hub heard of a unit only from a push that it could append, or from a heartbeat in a bundle. So it listed working units as
silent in four cases: far behind, when it is pushed nothing; just started; unable to write; and with no direct link to the
unit's hub, when bundles reach it without their heads. We knew of the first. The other three showed when we looked for a
cheap way to test it, since a simulated hub 110,000 records behind took 94 s.

| Option | Why not |
|---|---|
| Count pulled records | They may be days old, so a dead unit would look alive |
| Trust the time in a head | It is the unit's clock |
| Count a log's growth in peers' inventories | A peer that is catching up grows too, and an idle unit never does |
| List nobody until the hub has listened for 95 s | It hides units that really are silent, which is the unsafe error |
| **Each hub sends its own units' last heads to peers that missed them** | Chosen |

They go when a link comes up, and every 35 s to a peer that is far behind or has no direct link. Peers that are linked and
in step get nothing more, so idle traffic is as it was. Only a unit's own hub speaks for it, or two hubs could keep an old
head alive between them. A unit that wrote once and left is still silent at a hub that started afterwards.

## With 15,000 enrolled

On three real hubs and a busy machine, `init` took 7 s. `roster add`, `submit`, `join`, `append`, `status`, `prove` and `verify` took 2 to 3 s each. The console was not opened; its roll call reads 1.7 MB.

The worst was that each answer named every silent unit: 125 kB for one key. Of over 1,000, an answer now names 100, starting with its own authors, and gives their number. A reply that has
the proof still names all, since a decision records the silent authors of several answers. Compressing the list was not tried, as it would still cost CPU by the units.
