# A piece that was lost twice held up all of a large record

Status: fixed for large records, before any release

**Found by** the script of [an earlier bug](redialling-modem-never-saves-large-record.md): a record of 250 kB, and a modem of 64 kbit/s that hangs up every 20 s. The unit sent about 800 kB and saved nothing.

**Wrong guesses.** A busy machine; that the unit no longer sent parts; that it changed hubs. A trace showed parts, one hub, and a resume on every link. But three calls, of which the first had over 120 kB acknowledged, added only 4, 29 and 21 kB to what the hub held.

**Cause.** The parts are queued all at once. The link's first round trip was short, so its first rate was far too high, and about 190 kB were lost in one burst. Lost pieces went again in the order of their losses.
A piece that was lost again thus waited behind all the others, which take longer than a call lasts. A hub takes a unit's messages in order, so all that came past that hole went with the circuit.

That order is older than the failure. Which change of timing exposed it was not traced.

| Option | Outcome |
|---|---|
| **Once a link has carried a part, the earliest lost piece goes first** | Chosen. Other links' timing is as it was |
| The same on all of units' links | Simpler, and probably better. Not tried: it changes every lossy simulated run, and there was no time to check those |
| A piece that is lost again goes to the front | Reasoned. A second burst of losses would then go last piece first |

**Measured.** In memory, 20 s of that link bring the hub 139,364 bytes of whole messages, and 4,196 without the fix. Without it the script failed twice in three runs, and the third needed about 790 kB. With it, four of four passed; the three that were counted needed 350 to 400 kB.

**Left.** Attachments and backlogs of small records keep the old order. So do `lab`'s units, which do not use `CircuitLink`. The first burst is still too large for such a link.

**Test.** `ResendOrderTest`. Only the script checks that `CircuitLink` asks for that order. `ThinLinkTest` missed the bug because its links lose nothing.
