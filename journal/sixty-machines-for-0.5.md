# Sixty machines for 0.5

## The questions

Written before the machines were borrowed.

Three faults showed [on sixty machines](where-the-time-goes.md#after-the-changes), and each has been mended on a few cores or in the simulator. That is how they came in, too.
One machine cannot play either file at real speed, and both name sixty hubs of four cores, so no smaller cluster will do.

1. Does the killed hub of `peak.json` return in about 27 s again, over links with real, short buffers?
2. Do the busiest hubs of `crowd.json` now go on saving for their units, and what limits the crowd next?

These are asked while there is time to act on the answers.
